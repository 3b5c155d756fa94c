"""`--aimed operators`: what the guides promise of records, commands, counters, late edits and closed ports."""

import asyncio
import contextlib
import json
import os
import re
import shutil
import threading
import time
from collections import defaultdict
from pathlib import Path

import aiohttp
from aiohttp import web

import eth
import hosts
import tap
from beside.play import PASSWORD, keystore
from client import FAILURES

from .net import TOKEN
from .play import public_key
from .small import keymanager


def relay(net, released, longer):
    """On `port + 40`, for node 0. It notes what a signer releases, and adds `longer()` to each committee's length."""

    async def handle(request):
        body, response = await request.read(), web.StreamResponse(status=503)
        if request.path in tap.FIELDS:
            released(json.loads(body) if "json" in request.content_type else tap.decode_list(request.path, body))
        headers = {k: v for k, v in request.headers.items() if k.lower() not in ("host", "content-length")}
        url = f"http://127.0.0.1:{net.api(0)}{request.path_qs}"
        with contextlib.suppress(*FAILURES):
            async with aiohttp.request(request.method, url, data=body or None, headers=headers) as answer:
                if "duties/attester" in request.path and answer.status == 200:
                    reply = await answer.json()
                    for duty in reply["data"]:
                        duty["committee_length"] = str(int(duty["committee_length"]) + longer())
                    return web.json_response(reply)
                response = tap.passed_on(answer)
                await response.prepare(request)
                async for chunk in answer.content.iter_any():
                    await response.write(chunk)
        return response

    async def serve():
        runner = web.ServerRunner(web.Server(handle, access_log=None))
        await runner.setup()
        await web.TCPSite(runner, "127.0.0.1", net.port + 40).start()

    loop = asyncio.new_event_loop()
    loop.run_until_complete(serve())
    threading.Thread(target=loop.run_forever, daemon=True).start()


def one_membership_under_other_committees(make):
    """A signer announces its batches, is killed, and in that slot is given the same seats in longer committees."""
    net, longer, signed, lives = make(["0-63"], slot_ms=4000), 0, defaultdict(set), defaultdict(set)

    def released(items):
        net.record.add("released", body=items)
        for item in items:
            slot = int(item.get("data", item)["slot"])
            lives[slot].add(longer)
            if "batcher" in item:
                signed[slot, item["committee_index"], item["batcher"]].add(item["aggregation_bits"])

    net.node(0)
    relay(net, released, lambda: longer)
    for phase in 0.1, 0.25, 0.5, None:
        net.spawn("signer", f"signer --interop-keys 0-63 --node http://127.0.0.1:{net.port + 40}")
        slot = net.slot() + 3
        net.until(slot + phase if phase else slot - 2)
        net.kill("signer")
        longer += 1
    for (slot, committee, batcher), bits in signed.items():
        if len(lives[slot]) > 1:
            yield f"batcher {batcher} signed {bits} for committee {committee} of slot {slot}" if len(bits) > 1 else None


def a_flipped_bit_drops_no_import_in_silence(make):
    """After an import and a kill, one bit of the header or near the key is flipped. The history is there, or the export
    fails or speaks of damage."""
    net = make(["0-63"])
    manage, key, last = keymanager(net), public_key(0), net.slot() + 5000
    root = net.call(net.api(0), "/eth/v1/beacon/genesis")[1]["data"]["genesis_validators_root"]
    votes = [{"source_epoch": "90", "target_epoch": str(last)}]
    history = {"metadata": {"interchange_format_version": "5", "genesis_validators_root": root}}
    history["data"] = [{"pubkey": key, "signed_blocks": [], "signed_attestations": votes}]
    reply = manage(
        "POST", {"keystores": [keystore(1)], "passwords": [PASSWORD], "slashing_protection": json.dumps(history)}
    )
    net.kill("node-0")
    [record] = (net.folder / "node-0").rglob("*.redb")
    sound = record.read_bytes()
    near = [found.start() + by for found in re.finditer(re.escape(eth.from_hex(key)), sound) for by in range(-8, 72)]
    yield None if near and reply[1]["data"][0]["status"] == "imported" else f"nothing was imported: {reply}"
    for place in net.rng.sample(near, 30) + net.rng.sample(range(320), 50):
        shutil.rmtree(record.parent)
        record.parent.mkdir()
        record.write_bytes(sound[:place] + bytes([sound[place] ^ 1 << net.rng.randrange(8)]) + sound[place + 1 :])
        done = net.run(f"keys export-history {place}.json --data-dir node-0", check=False)
        said = done.returncode or re.search("damage|checksum", done.stderr + done.stdout)
        kept = said or f'"{last}"' in (net.folder / f"{place}.json").read_text()
        yield None if kept else f"a bit of byte {place} drops the import in silence"


def imports_cost_the_other_keys_no_vote(make):
    """In epochs of 28 slots, 84 keys that were imported in the last one vote while one more is imported in every slot."""
    net = make(["0-111"], 112, 1000, 1, "--slots-per-epoch 28")
    for folder in "keystores", "passwords":
        (net.folder / folder).mkdir(0o700)
    api = f"--keymanager-api 127.0.0.1:{net.port + 40} --keymanager-token-file token"
    net.node(0, f"--keystores keystores --password-file passwords --no-key-cache {api}")
    net.wait(net.port + 40, "/eth/v1/keystores")
    net.until(net.slot() + 2)
    body = {"keystores": [keystore(v) for v in range(28, 112)], "passwords": [PASSWORD] * 84}
    net.call(net.port + 40, "/eth/v1/keystores", body, token=TOKEN, timeout=60)
    first = ((net.slot() + 2) // 28 + 1) * 28
    for validator, slot in enumerate(range(first, first + 28)):
        net.until(slot + 0.3)
        body = {"keystores": [keystore(validator)], "passwords": [PASSWORD]}
        reply = net.call(net.port + 40, "/eth/v1/keystores", body, token=TOKEN)
        net.until(slot + 1)
        [committee] = net.call(net.api(0), f"/eth/v1/beacon/states/head/committees?slot={slot}")[1]["data"]
        lost = {v for v in map(int, committee["validators"]) if v >= 28} - net.voters(0, slot)
        good = not lost and reply[1]["data"][0]["status"] == "imported"
        yield None if good else f"after {validator} imports, {lost} did not vote in slot {slot}: {reply}"


def a_large_signer_signs_all_after_a_restart(make):
    """12,000 keys, for which the guide asks half a core. It starts at half a slot, and must vote in the next."""
    net = make(["0-11999"], 12000, 4000, 16)
    net.node(0, "--interop-keys 0-11999")
    for disk in "own", "empty":
        slot = net.slot() + 3
        net.until(slot + 0.4)
        net.kill("node-0", disk)
        net.node(0, "--interop-keys 0-11999")
        for later in slot + 1, slot + 2:
            net.until(later + 1)
            count = len(net.voters(0, later))
            yield None if count == 12000 else f"on its {disk} disk it has {count} votes in slot N + {later - slot}"


def missed_and_lost_votes_are_counted(make):
    """The node has half of its roster's keys, and its clock was an hour ahead at its start. Then its only peer dies."""
    net, library = make(["0-63", ""]), next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    (net.folder / "clock").write_text("+3600")
    clock = f"FAKETIME_TIMESTAMP_FILE={net.folder}/clock FAKETIME_NO_CACHE=1 FAKETIME_DONT_FAKE_MONOTONIC=1"
    net.node(0, before=f"env LD_PRELOAD={library} {clock}")
    net.node(1)
    time.sleep(2)
    (net.folder / "new").write_text("+0")
    (net.folder / "new").replace(net.folder / "clock")
    net.spawn("signer", f"signer --interop-keys 0-31 --node http://127.0.0.1:{net.api(0)}")
    alerts = (Path(__file__).resolve().parents[2] / "etc/prometheus/alerts.yml").read_text()

    def rises(name, wanted):
        slot = net.slot() + 1
        net.until(slot + 0.5)
        before = net.metric(0, name)
        net.until(slot + 3.5)
        rise = net.metric(0, name) - before
        return None if rise == wanted and name in alerts else f"in three slots {name} rose by {rise}, not {wanted}"

    net.until(net.slot() + 5)
    yield rises("missed_duties_total", 3 * 32)
    yield rises("own_votes_left_out_total", 0)
    latest = net.call(net.api(0), "/sealcast/v1/slots")[1]["data"][0]["slot"]
    yield None if 0 <= net.slot() - latest <= 2 else f"in slot {net.slot()} its latest is {latest}"
    net.kill("node-1")
    net.until(net.slot() + 1)
    yield rises("own_votes_left_out_total", 3 * 32)


def commands_confirm_only_what_they_did(make):
    """And bad input gets a message and exit code 2, and changes no file."""
    net = make(["0-31"])
    file, peer, where = net.folder / "network.toml", net.identity(1), "--address /ip4/127.0.0.1/udp/9"
    (net.folder / "link.toml").symlink_to(file.name)
    net.run(f"network add-node link.toml --peer-id {peer} {where} --before-start")
    yield None if peer in file.read_text() else "an edit through a link was confirmed, and the file lacks it"
    for folder in "theirs", "keystores":
        (net.folder / folder).mkdir()
        for validator in range(2):
            (net.folder / f"{folder}/{public_key(validator)}.json").write_text(keystore(validator))
    spoilt = json.loads(keystore(1))
    spoilt["crypto"]["checksum"]["message"] = "00" * 32
    (net.folder / f"keystores/{public_key(1)}.json").write_text(json.dumps(spoilt))
    imported = net.run("keys import theirs --password-file password", check=False).returncode == 0
    opens = net.run("keys deposits deposits.json --password-file password", check=False).returncode == 0
    yield None if opens or not imported else "an import was confirmed, and a keystore does not open"
    (net.folder / "odd.toml").write_text(file.read_text() + "\n[protocol]\nrows = 3\n")
    (net.folder / "junk").write_bytes(net.rng.randbytes(300))
    add = f"network add-node network.toml --peer-id {net.identity(2)}"
    for line in [
        "network new network.toml --interop 8",
        "network new new.toml --interop 66000 --committees 1",
        "network new new.toml --interop 8 --slot-ms 0",
        "network new new.toml --deposits junk",
        "network show odd.toml",
        "network show junk",
        f"{add} {where}9",  # the network may be running
        f"{add} {where} --before-start",
        f"{add} {where}9 --from-epoch 1",
        f"{add} {where}9 --before-start --validators 60-64",
        f"{add} {where}9 --before-start --validators 0-3",
        f"{add} --address /ip4/0.0.0.0/udp/99 --before-start",
        f"network add-node network.toml --peer-id QmYyQSo1c1Ym7orWxLYvCrM2EmxFTANf8wXmmE7DWjhx5N {where}9 --before-start",
        f"network remove-node network.toml {net.identity(2)} --from-epoch +9",
        "identity new 0.key",
        "identity show junk",
        "keys import junk --password-file password",
        "keys import-history junk --data-dir other",
        "keys deposits other.json --password-file token",
        "node --network odd.toml --data-dir other",
        "node --config junk",
        "node --identity junk --data-dir other",
    ]:
        before = {
            path: path.read_bytes()
            for path in net.folder.rglob("*")
            if path.suffix in (".toml", ".key", ".keys", ".json")
        }
        done = net.run(line, check=False)
        changed = [path.name for path, held in before.items() if not path.exists() or path.read_bytes() != held]
        good = done.returncode == 2 and done.stderr and "panicked" not in done.stderr and not changed
        yield (
            None if good else f"`{line[:60]}` exits with {done.returncode}, and changes {changed}: {done.stderr[:100]}"
        )


def a_late_roster_edit_is_taken_at_once(make):
    """Node 0 gets the first of two edits for an epoch in time, and the second a slot after that epoch has begun."""
    keys = ["0-15", "16-31", "32-47", "48-63"]
    net = make(keys)

    def hand_over():
        os.replace(shutil.copy(net.folder / "network.toml", net.folder / "new"), net.folder / "late.toml")

    hand_over()
    net.identity(4)
    for node in range(5):
        net.node(node, f"--interop-keys {keys[node]}" + " --network late.toml" * (node == 0) if node < 4 else "")
    epoch = net.slot() + 4
    net.add_node(4, f"--from-epoch {epoch}")
    hand_over()
    net.run(f"network remove-node network.toml {net.identity(3)} --move-to {net.identity(4)} --from-epoch {epoch}")
    net.until(epoch + 1.1)
    hand_over()
    for slot in range(epoch + 3, epoch + 6):
        net.until(slot + 2 / 3)
        for node in range(5):
            count = len(net.voters(node, slot))
            yield None if count == 64 else f"node {node} has {count} of 64 votes in slot {slot - epoch:+} of the change"


def a_node_that_lacks_a_change_can_be_sent_it(make):
    """As the chain team's guide has it: the epochs with changes, and then the running ones. Each call is made twice, and
    one that is refused changes nothing."""
    net = make(["0-63"], slot_ms=4000, feed="--external-feed")
    net.node(0, "--chain-token-file token")
    now = net.slot()
    exits = {now - 20: 1, now + 1: 2, now + 5: 3}

    def told():
        return net.call(net.api(0), "/sealcast/v1/chain", token=TOKEN)[1]["data"] | {"nonce": None}

    def tell(epoch, wanted, **more):
        body = {"epoch": str(epoch), "seed": f"0x{epoch:064x}", "changes_before": str(sum(e < epoch for e in exits))}
        body |= ({"exits": [str(exits[epoch])]} if epoch in exits else {}) | more
        before = told()
        got = [net.call(net.api(0), "/sealcast/v1/chain/epochs", body, token=TOKEN)[0] for _ in range(2)]
        same = wanted == 200 or before == told()
        return None if got == [wanted] * 2 and same else f"epoch {epoch - now:+} gets {got}; unchanged is {same}"

    yield tell(now + 2, 409)
    yield tell(now - 20, 400, exits=["1", "64"])
    yield from (tell(epoch, 200) for epoch in [*exits, *range(now, now + 7)])
    yield tell(now + 2, 409, seed="0x" + "77" * 32)
    for epoch in now + 1, now + 2:
        reply = net.call(net.api(0), f"/eth/v1/beacon/states/head/committees?epoch={epoch}")[1]
        members = {int(v) for committee in reply.get("data", []) for v in committee["validators"]}
        yield None if members == set(range(64)) - {1, 2} else f"epoch {epoch - now:+} has {len(members)} members"


def a_node_with_no_inbound_port_votes_and_is_served(make):
    """The filter lets in only replies to what it has sent. It is a merger of one committee."""
    keys = ["0-15", "16-31", "32-47", "48-63"]
    net = make(keys)
    hosts.shell(f"""nft 'add table ip nat{net.port}
        add chain ip nat{net.port} closed {{ type filter hook input priority 0; }}
        add rule ip nat{net.port} closed udp dport {net.port} ct state new drop'""")
    for node in range(4):
        net.node(node, f"--interop-keys {keys[node]}" + " --no-inbound-port" * (node == 0))
    yield from all_hold(net, range(4), 6)


def all_hold(net, nodes, slots):
    first = net.slot() + 3
    for slot in range(first, first + slots):
        net.until(slot + 2 / 3)
        for node in nodes:
            count = len(net.voters(node, slot))
            yield None if count == 64 else f"node {node} has {count} of 64 votes in slot {slot}"


def a_named_guest_gets_in(make):
    """Six strangers want the two places for guests. The named builder comes last."""
    net = make(["0-63"])
    (net.folder / "node.toml").write_text("[guests]\nmax_guests = 2\n")
    net.node(0, f"--config node.toml --interop-keys 0-63 --guest {net.identity(7)}")
    for node in range(1, 8):
        net.identity(node)
        time.sleep(2 * (node == 7))
        net.node(node)
    yield from all_hold(net, [7], 5)
    yield None if net.metric(0, 'dropped_datagrams_total{reason="no_room"') else "not tried: no stranger was kept out"


CLAUSES = [
    one_membership_under_other_committees,
    imports_cost_the_other_keys_no_vote,
    a_large_signer_signs_all_after_a_restart,
    missed_and_lost_votes_are_counted,
    a_flipped_bit_drops_no_import_in_silence,
    commands_confirm_only_what_they_did,
    a_late_roster_edit_is_taken_at_once,
    a_node_that_lacks_a_change_can_be_sent_it,
    a_node_with_no_inbound_port_votes_and_is_served,
    a_named_guest_gets_in,
]
