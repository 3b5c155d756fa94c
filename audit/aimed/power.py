"""Two clauses of `--aimed harsh`: a loss of power, as far as it can be imitated. They need root, for a loop device.

The node's folder is an ext4 file system in a file. When the power is cut, the node is killed and that file is copied
while it is still mounted. The copy has only what the file system had written to its device, so what was not synced is
gone. It does not imitate a device that loses or tears writes in its own cache."""

import json

import hosts
from beside.play import PASSWORD, keystore

from .net import TOKEN
from .play import public_key

MOUNT = "mount -o loop,data=writeback,commit=600,noauto_da_alloc"


def cuts_of_power(make, before=""):
    """The power goes straight after a reply. A vote, a seal and a block must then come again with the same bytes, in
    the same slot, which only the record can give. Keys, history, deletions and the chain's changes must be as told."""
    net, lives = make(["0-63"], slot_ms=4000, committees=1, feed="--external-feed"), iter(range(1, 99))
    hosts.shell(f"mkdir disk; truncate -s 32m disk-0; mkfs.ext4 -q disk-0; {MOUNT} disk-0 disk", net.folder)
    (net.folder / "node-0").symlink_to("disk")
    api, signing, manager, told = net.api(0), net.port + 40, net.port + 41, {}

    def root(number):
        return f"0x{number:064x}"

    def value(slot):
        ends = {"source": {"epoch": str(slot - 1), "root": root(1)}, "target": {"epoch": str(slot), "root": root(2)}}
        return {"slot": str(slot), "index": "0", "beacon_block_root": root(slot), **ends}

    def tell(slot):
        for epoch in range(slot, slot + 3):
            changes = str(sum("exits" in body for earlier, body in told.items() if earlier < epoch))
            body = told.setdefault(epoch, {"epoch": str(epoch), "seed": root(epoch), "changes_before": changes})
            net.call(api, "/sealcast/v1/chain/epochs", body, token=TOKEN)
        net.post_slot(api, slot, [value(slot)], TOKEN)

    def start():
        keys = "--interop-keys 0-31 --keystores node-0/new/keys --password-file password --no-key-cache"
        apis = f"--signer-endpoints --signing-api 127.0.0.1:{signing} --keymanager-api 127.0.0.1:{manager}"
        net.node(0, f"{keys} {apis} --keymanager-token-file token --chain-token-file token", before=before)
        net.wait(signing, "/upcheck")
        net.wait(manager, "/eth/v1/keystores")

    def cut():
        net.kill("node-0")
        life = next(lives)
        swap = f"cp --sparse=always disk-{life - 1} disk-{life}; umount disk; rm disk-{life - 1}"
        hosts.shell(f"{swap}; {MOUNT} disk-{life} disk", net.folder)
        start()

    def vote(slot):
        return net.call(api, "/sealcast/v1/signer/vote", {"validators": ["0", "1"], "data": value(slot)})

    def seal(slot):
        body = {"validators": ["0"], "slot": str(slot + 1), "committee_index": "0"}
        replies = (net.call(api, "/sealcast/v1/signer/seal", body | {"batcher": str(v)}) for v in range(32))
        return next((reply for reply in replies if "'signature'" in str(reply)), None)

    def block(slot):
        genesis = net.call(api, "/eth/v1/beacon/genesis")[1]["data"]
        fork = {"epoch": "0"} | dict.fromkeys(["previous_version", "current_version"], genesis["genesis_fork_version"])
        roots = dict.fromkeys(["parent_root", "state_root", "body_root"], root(slot))
        body = {
            "type": "BLOCK_V2",
            "beacon_block": {"block_header": {"slot": str(slot), "proposer_index": "0", **roots}},
        }
        body["fork_info"] = {"genesis_validators_root": genesis["genesis_validators_root"], "fork": fork}
        return net.call(signing, f"/api/v1/eth2/sign/{public_key(0)}", body)

    def manage(method, body=None):
        return net.call(manager, "/eth/v1/keystores", body, method, TOKEN, 30)[1]

    def has(key):
        return key in [one["validating_pubkey"] for one in manage("GET")["data"]]

    try:
        start()
        tell(net.slot())
        for ask in [vote, seal, block] * 2:
            for slot in range(net.slot() + 1, net.slot() + 2 + (ask is seal)):
                net.until(slot + 0.01)
                tell(slot)
            first = ask(slot)
            cut()
            tell(slot)
            net.until(slot + 0.6)
            again = ask(slot)
            if not first or first[0] != 200 or "'reason'" in str(first):
                yield f"not tried: no {ask.__name__} was given: {first}"
            else:
                yield None if again == first else f"a {ask.__name__} that was released is forgotten: {again}"
        key, last = public_key(40), net.slot() + 1000
        chain = net.call(api, "/eth/v1/beacon/genesis")[1]["data"]["genesis_validators_root"]
        history = {"metadata": {"interchange_format_version": "5", "genesis_validators_root": chain}}
        votes = [{"source_epoch": "1", "target_epoch": str(last)}]
        history["data"] = [{"pubkey": key, "signed_blocks": [], "signed_attestations": votes}]
        reply = manage(
            "POST", {"keystores": [keystore(40)], "passwords": [PASSWORD], "slashing_protection": json.dumps(history)}
        )
        cut()
        yield None if reply["data"][0]["status"] == "imported" and has(key) else f"an imported key is gone: {reply}"
        tell(net.slot())
        net.until(net.slot() + 1.1)
        tell(net.slot())
        reply = manage("DELETE", {"pubkeys": [key]})
        yield None if f'"{last}"' in reply.get("slashing_protection", "") else f"its history is gone: {reply}"
        cut()
        yield "a deleted key is back" if has(key) else None
        tell(net.slot())
        change = {"epoch": str(max(told) + 1), "seed": root(0), "changes_before": "0", "exits": ["63"]}
        status = net.call(api, "/sealcast/v1/chain/epochs", change, token=TOKEN)[0]
        cut()
        changes = net.call(api, "/sealcast/v1/chain", token=TOKEN)[1]["data"]["changes"]
        yield None if (status, changes) == (200, "1") else f"a change got {status}, and {changes} are kept"
    finally:
        net.kill("node-0")
        hosts.shell("umount --lazy disk; rm disk-*", net.folder)


def a_loss_of_power_forgets_nothing(make):
    return cuts_of_power(make)


def the_loss_of_power_would_show(make):
    """The plant: syncs do nothing and report success, so the first vote must be forgotten."""
    calls = "fsync,fdatasync"
    cuts = cuts_of_power(make, f"strace -D -f --seccomp-bpf -o /dev/null -e trace={calls} -e inject={calls}:retval=0")
    verdict = next(cuts)
    cuts.close()
    yield None if "forgotten" in str(verdict) else f"PLANT NOT CAUGHT: {verdict}"
