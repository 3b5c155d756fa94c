"""What a signer does beside a beacon chain just after its start, or its node's."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from faulty_beacon_nodes import AGGREGATES, EPOCH, KEYS, SECONDS, SINGLES, Rig, refuse
from made_up_chain import ELECTRA, FULU, root
from network import Node, free_ports, wait_for


@pytest.fixture
def rig(tmp_path):
    with Rig(tmp_path, free_ports(5)) as rig:
        yield rig


def restart(rig, name, at=0, more=()):
    rig.started[name].kill()
    rig.started[name].wait()
    rig.until(at)
    rig.start(name, *rig.started[name].args, *more)


def test_512_a_key_that_sits_out_an_epoch_gives_no_sign_of_life_by_aggregating(rig):
    [only] = rig.beacon_nodes("main")
    rig.network(only, "ab")
    rig.node(only, keys=",".join(map(str, range(0, 32, 2))))
    rig.until(4.1)
    rig.node(only, name="b", keys=",".join(map(str, range(1, 32, 2))))
    rig.until(7)
    wait_for("its votes", lambda: any(int(it["attester_index"]) % 2 for it in only.singles))
    aggregators = {(it["aggregate"]["data"]["slot"], it["aggregator_index"]) for it in only.aggregates}
    assert aggregators and aggregators <= {(it["data"]["slot"], it["attester_index"]) for it in only.singles}


def test_513_votes_that_only_aggregators_publish_outlast_a_crash(rig):
    [only] = rig.beacon_nodes("main")
    only.fault = lambda path, *_: "aggregate_and_proofs" in path and refuse(503)
    node = rig.node(only, more=["--batches", "--no-hand-over"])
    rig.until(5)
    wait_for("the votes", lambda: "0xff01" in node.get("/sealcast/v1/aggregates/5").text)
    restart(rig, "a", at=6.1)
    only.fault = lambda *_: None
    wait_for("their aggregate", lambda: ("5", "0xff01") in [(it["aggregate"]["data"]["slot"], it["aggregate"]["aggregation_bits"]) for it in only.aggregates])


@pytest.mark.parametrize("is_batched", [False, True])
@pytest.mark.parametrize("restarted", [["a"], ["a", "signer"]], ids=" ".join)
def test_757_votes_from_before_a_crash_reach_the_chain_though_their_keys_are_watched_for(rig, restarted, is_batched):
    [only] = rig.beacon_nodes("main")
    only.fault = lambda path, *_: path in (SINGLES, AGGREGATES) and refuse(503)
    flags = ["--batches"] * is_batched
    node = rig.node(only, keys=None) if "signer" in restarted else rig.node(only, more=flags)
    if "signer" in restarted:
        rig.signer(node, flags=flags)
    rig.until(5)
    wait_for("the votes", lambda: "0xff01" in node.get("/sealcast/v1/aggregates/5").text)
    for name in restarted:
        rig.started[name].kill()
    rig.until(6.1)
    only.fault = lambda *_: None
    for name in restarted:
        restart(rig, name, more=["--watch-epochs", 100] * (name == restarted[-1]))
    if is_batched:
        wait_for("their aggregate", lambda: ("5", "0xff01") in [(it["aggregate"]["data"]["slot"], it["aggregate"]["aggregation_bits"]) for it in only.aggregates])
    else:
        wait_for("the singles", lambda: sorted({int(it["attester_index"]) for it in only.votes(5)}) == only.members(5))


def test_757_so_they_do_if_their_node_is_back_within_their_slot(rig):
    [only] = rig.beacon_nodes("main")
    only.fault = lambda path, *_: path in (SINGLES, AGGREGATES) and refuse(503)
    node = rig.node(only)
    rig.until(5)
    wait_for("the votes", lambda: "0xff01" in node.get("/sealcast/v1/aggregates/5").text)
    rig.started["a"].kill()
    rig.until(5.7)
    only.fault = lambda *_: None
    restart(rig, "a", more=["--watch-epochs", 1])
    wait_for("the singles", lambda: sorted({int(it["attester_index"]) for it in only.votes(5)}) == only.members(5))


@pytest.mark.parametrize("restarted", ["a", "signer"])
def test_514_a_remote_signer_signs_blocks_though_it_or_its_node_restarts_while_the_beacon_node_is_down(rig, restarted):
    [only], api = rig.beacon_nodes("main"), Node(port := rig.ports.pop())
    rig.genesis -= 2 * EPOCH * SECONDS
    rig.network(only)
    only.forks = {"FULU_FORK_EPOCH": 1, "FULU_FORK_VERSION": FULU}
    rig.signer(rig.node(only, keys=None), flags=["--signing-api", f"127.0.0.1:{port}"])

    def signs(slot):
        fork = {"genesis_validators_root": root(), "fork": {"epoch": "1", "previous_version": ELECTRA, "current_version": FULU}}
        header = {"slot": str(slot), "proposer_index": "0", "parent_root": root(), "state_root": root(), "body_root": root()}
        return api.post(f"/api/v1/eth2/sign/{KEYS[0]}", {"type": "BLOCK_V2", "fork_info": fork, "beacon_block": {"block_header": header}}).ok

    wait_for("a block", lambda: signs(int(rig.now())))
    only.fault = lambda *_: refuse(503)
    restart(rig, restarted)
    rig.until(rig.now() + 2)
    wait_for("a later block", lambda: signs(int(rig.now())))
    assert not signs(int(rig.now()) + 20)


def test_313_blocks_that_wait_for_a_hung_node_hold_up_nothing_that_needs_no_word_on_the_time(rig):
    [only], api = rig.beacon_nodes("main"), Node(port := rig.ports.pop())
    rig.genesis -= 100
    only.forks = {"SECONDS_PER_SLOT": 60}
    rig.signer(rig.node(only, keys=None), flags=["--signing-api", f"127.0.0.1:{port}"])
    fork = {"genesis_validators_root": root(), "fork": {"epoch": "0", "previous_version": ELECTRA, "current_version": ELECTRA}}
    header = {"slot": "1", "proposer_index": "0", "parent_root": root(), "state_root": root(), "body_root": root()}
    ask = lambda kind, **message: api.post(f"/api/v1/eth2/sign/{KEYS[0]}", {"type": kind, "fork_info": fork} | message).ok
    reveals = lambda: ask("RANDAO_REVEAL", randao_reveal={"epoch": "0"})
    wait_for("the signer", reveals)
    with ThreadPoolExecutor(4) as client:
        rig.started["a"].send_signal(signal.SIGSTOP)
        try:
            blocks = [client.submit(ask, "BLOCK_V2", beacon_block={"block_header": header}) for _ in range(4)]
            rig.until(rig.now() + 0.5)
            assert reveals() and not any(it.done() for it in blocks)
        finally:
            rig.started["a"].send_signal(signal.SIGCONT)
