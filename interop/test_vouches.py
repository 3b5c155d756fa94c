"""A vouch beside a beacon chain that has stopped justifying, while a validator client goes on using the key."""

import shutil
import subprocess
import time

import pytest
from faulty_beacon_nodes import EPOCH, KEYS, Rig, refuse
from made_up_chain import ELECTRA, root
from network import SEALCAST, Node, free_ports, wait_for

FORK = {"genesis_validators_root": root(), "fork": {"epoch": "0", "previous_version": ELECTRA, "current_version": ELECTRA}}
SIGNATURE = "0x" + "c0" + "00" * 95


class Story:
    """Key 0 has voted in epoch 1, and its stopped signer's record is in `backup`. Its duties are in each epoch's first slot."""

    def __init__(self, rig, name):
        self.rig, self.name, self.api = rig, name, Node(port := rig.ports.pop())
        [self.chain], self.live = rig.beacon_nodes("main"), set()
        value = self.chain.value
        self.chain.value = lambda slot: value(slot) | {"source": value(0)["source"]}
        self.chain.fault = self.liveness
        flags = ["--signing-api", f"127.0.0.1:{port}"]
        if name == "signer":
            self.node = rig.node(self.chain, keys=None)
            rig.signer(self.node, keys="0", flags=[*flags, "--data-dir", name])
        else:
            self.node = rig.node(self.chain, keys="0", more=flags)
        self.record = rig.folder / name / "signer"
        self.last = self.next_vote(0)
        self.restart(lambda: shutil.copytree(self.record, rig.folder / "backup"))

    def liveness(self, path, _, body):
        return "liveness" in path and {"data": [{"index": it, "is_live": int(path.split("/")[-1]) in self.live} for it in body]}

    def next_vote(self, after):
        self.rig.until(after + EPOCH)
        later = lambda: [int(it["data"]["slot"]) for it in self.chain.singles if int(it["data"]["slot"]) > after]
        wait_for("its vote", later)
        return later()[0]

    def restart(self, meanwhile=lambda: None):
        process = self.rig.started[self.name]
        process.terminate()
        process.wait()
        meanwhile()
        self.rig.start(self.name, *process.args)
        wait_for("the signer", lambda: self.signs("AGGREGATION_SLOT", aggregation_slot={"slot": str(int(self.rig.now()))}))
        wait_for("the node", lambda: self.node.get("/eth/v1/node/health").status_code == 200)

    def signs(self, kind, **message):
        return self.api.post(f"/api/v1/eth2/sign/{KEYS[0]}", {"type": kind, "fork_info": FORK} | message).ok

    def aggregate(self, slot):
        sum_ = {"aggregation_bits": "0xff01", "data": self.chain.value(slot), "signature": SIGNATURE, "committee_bits": "0x01" + "00" * 7}
        message = {"aggregator_index": "0", "aggregate": sum_, "selection_proof": SIGNATURE}
        assert self.signs("AGGREGATE_AND_PROOF_V2", aggregate_and_proof=message)
        self.live.add(slot // EPOCH)

    def vouch(self, *flags):
        command = [SEALCAST, "keys", "vouch", "--data-dir", self.record.parent, *flags]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    def lose_a_vote(self):
        assert self.vouch().returncode == 0
        lost = self.next_vote(self.last)
        self.rig.until(lost + 1.5)
        self.restart(self.restore)
        return lost

    def restore(self):
        shutil.rmtree(self.record)
        shutil.copytree(self.rig.folder / "backup", self.record)


@pytest.fixture(params=["a", "signer"])
def story(request, tmp_path):
    with Rig(tmp_path, free_ports(3)) as rig:
        yield Story(rig, request.param)


def test_506_a_vouch_for_a_restored_record_is_refused_whatever_a_client_has_signed_since(story):
    lost = story.lose_a_vote()
    story.aggregate(lost)
    assert f"voted in epoch {lost // EPOCH}" in story.vouch().stderr
    story.chain.fault = lambda path, *_: "liveness" in path and time.sleep(8)
    assert f"voted in epoch {lost // EPOCH}" in story.vouch().stderr, "a beacon node that hangs has hidden the vote"
    if story.name == "signer":
        story.rig.until(lost + 2 * EPOCH + 1)
        story.chain.fault = lambda path, *_: "committees" in path and "/head/" not in path and time.sleep(30)
        began = time.monotonic()
        assert f"voted in epoch {lost // EPOCH}" in story.vouch().stderr, "the node still serves that vote"
        assert time.monotonic() - began < 11, "the node has kept that back while it looked for more"


@pytest.mark.parametrize("story", ["signer"], indirect=True)
def test_730_a_node_that_crashed_in_the_lost_votes_slot_still_shows_it(story):
    assert story.vouch().returncode == 0
    lost, node = story.next_vote(story.last), story.rig.started["a"]
    wait_for("its aggregate", lambda: story.node.get(f"/sealcast/v1/aggregates/{lost}").json().get("data"))
    node.kill()
    node.wait()

    def meanwhile():
        story.restore()
        story.rig.until(lost + EPOCH)
        story.rig.start("a", *node.args)

    story.restart(meanwhile)
    assert f"voted in epoch {lost // EPOCH}" in story.vouch().stderr


@pytest.mark.parametrize("story,epochs_down", [("a", 2), ("signer", 8)], indirect=["story"])
def test_730_a_lost_vote_that_only_an_old_block_holds_is_found(story, epochs_down):
    lost = story.lose_a_vote()
    vote = {"aggregation_bits": "0x0101", "data": story.chain.value(lost), "signature": SIGNATURE, "committee_bits": "0x01" + "00" * 7}

    def blocks(path, *_):
        if path.startswith("/eth/v2/beacon/blocks/") and (slot := path.split("/")[-2]).isdigit():
            # The one just after it is empty, and the next cannot be read.
            return {"data": [vote]} if int(slot) == lost + 3 else refuse(500 if int(slot) == lost + 2 else 404)
        # It takes longer over an old state than a node waits for a recent epoch.
        return "committees" in path and path.split("/")[-2] == str(lost) and time.sleep(3)

    def meanwhile():
        node = story.rig.started["a"]
        node.kill()
        node.wait()
        shutil.rmtree(story.rig.folder / "a" / "recent")
        story.rig.until(lost + epochs_down * EPOCH + 1)
        if story.name != "a":
            story.rig.start("a", *node.args)

    story.chain.fault = blocks
    story.restart(meanwhile)
    assert f"voted in epoch {lost // EPOCH}" in story.vouch().stderr


def test_901_beside_a_beacon_node_that_cannot_give_old_epochs_a_true_vouch_needs_the_flag(story):
    story.restart(lambda: story.rig.until(story.last + 3 * EPOCH))
    story.chain.fault = lambda path, *_: path.startswith("/eth/v2/beacon/blocks/") and refuse(500)
    assert "--allow-unchecked" in story.vouch().stderr
    story.chain.fault = lambda path, *_: "committees" in path and "/head/" not in path and time.sleep(30)
    assert "--allow-unchecked" in story.vouch().stderr
    assert (answer := story.vouch("--allow-unchecked")).returncode == 0, answer.stderr


@pytest.mark.parametrize("story", ["a"], indirect=True)
def test_1140_a_404_counts_as_an_empty_slot_only_if_the_blocks_around_it_link(story):
    chain, first = story.chain, story.last + EPOCH
    # The second run of empty slots goes on past the last block that could hold a vote of the epoch which begins with `first`.
    chain.empty = {first + 3, first + 2 * EPOCH - 1, first + 2 * EPOCH}
    story.restart(lambda: story.rig.until(first + 2 * EPOCH + 1.2))

    def lacking(slots, *kinds):
        def fault(path, *question):
            match path.split("/")[4:]:
                case [("blocks" | "headers") as kind, name, *_] if name != "head":
                    block = chain.block(int(name)) if name.isdigit() else name
                    if block in map(chain.block, [*chain.empty, *(slots if kind in kinds else [])]):
                        refuse(404)
                    return chain.reply(path.replace(f"/{name}", f"/{block}"), *question)

        return fault

    # As after a sync from a checkpoint; with only the headers kept; with one block gone; and with its header kept.
    for slots in (range(first + 2), [first + 1]):
        for kinds in (["blocks", "headers"], ["blocks"]):
            chain.fault = lacking(slots, *kinds)
            assert "--allow-unchecked" in story.vouch().stderr, (slots, kinds)
    chain.fault = lacking([])
    assert (answer := story.vouch()).returncode == 0, answer.stderr


def with_real_404s(chain, lacked=()):
    """A fault by which it has no block for an empty slot, a slot after its head, or one that is `lacked`."""

    def fault(path, *question):
        match path.split("/")[4:]:
            case ["blocks" | "headers", name, *_] if name.isdigit():
                if chain.head(int(name)) != int(name) or int(name) in lacked:
                    refuse(404)
                return chain.reply(path.replace(f"/{name}", f"/{chain.block(int(name))}"), *question)

    return fault


@pytest.mark.parametrize("story", ["a"], indirect=True)
def test_1150_a_head_before_a_missing_block_does_not_show_that_its_slot_was_empty(story):
    chain, first = story.chain, story.last + EPOCH
    chain.empty, chain.fault = set(range(first + 1, 99)), with_real_404s(chain)
    story.restart(lambda: story.rig.until(first + 2 * EPOCH + 1.2))
    assert "--allow-unchecked" in story.vouch().stderr


@pytest.mark.parametrize("story", ["a"], indirect=True)
def test_1150_a_spare_is_asked_for_the_blocks_that_the_first_lacks(story):
    [spare], first = story.rig.beacon_nodes("main"), story.last + EPOCH
    spare.value, spare.fault = story.chain.value, with_real_404s(spare)
    story.chain.fault = with_real_404s(story.chain, lacked=[first + 1])
    words = story.rig.started["a"].args = list(story.rig.started["a"].args)
    words[words.index("--beacon-node") + 1] += f",{spare.url}"
    story.restart(lambda: story.rig.until(first + 2 * EPOCH + 1.2))
    assert (answer := story.vouch()).returncode == 0, answer.stderr


def test_512_a_clients_aggregate_explains_a_beacon_nodes_word_after_a_restart_but_only_in_its_epoch(story):
    story.rig.until(slot := story.last + EPOCH)
    story.aggregate(slot)
    story.rig.until(slot + EPOCH)
    story.restart()
    story.live.add(other := slot // EPOCH + 1)
    assert f"voted in epoch {other}" in story.vouch().stderr
    story.live.remove(other)
    assert (answer := story.vouch()).returncode == 0, answer.stderr
