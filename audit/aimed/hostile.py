"""`--aimed hostile`: peers that have a place on the roster, and other ways for one peer to cost the honest their votes.

Each clause has a stage of its own, with an honest load in every slot whose delivery is always judged."""

import asyncio
import secrets
import signal
from functools import partial

import eth
import flood
from link import Pair
from peer import ANSWER, GOT, MERGE, PROBE, REST, SINGLE, header, number, short
from workload import BATCHES

from .censors import witnesses_get_votes_past_hostile_mergers
from .reorgs import a_reorg_costs_no_later_slot
from .stage import CLIENTS, EMBEDDED, Stage

FULL_RATE = 1700  # datagrams a second: the 2 MiB that a node takes from one roster peer


def too_dear(shares, most):
    return [f"node {node} used {share:.0%} of a core" if share > most else None for node, share in shares.items()]


def identity_signatures_stop_no_vote(make):
    """One roster node sends every node more singles than it may check in a slot, all signed with the identity point."""
    stage = make(5, {4: 500}, kind=Stage)

    def frames(slot):
        return stage.frames(slot, [stage.item(SINGLE, v, 1, eth.IDENTITY) for v in stage.keys[4]])

    async def attack(first, slots):
        async with stage.connected([4], stage.honest) as peers:
            for slot in range(first, first + slots):
                await stage.pour(peers, frames, slot + 0.01, slot + 0.26, 1200)

    return stage.play(attack)


def strangers_identities_cost_a_fixed_share(make):
    """32 strangers send copies of one such single. As under the other flood, they may cost a tenth of a core."""
    stage = make(5, {4: 4}, kind=Stage)

    def frames(slot):
        return stage.frames(slot, [stage.item(SINGLE, stage.keys[4][0], 1, eth.IDENTITY)] * 11)

    async def attack(first, slots):
        peers = [stage.peer(None, 0) for _ in range(30)]

        async def pester(peer):
            while stage.now() < first + slots:
                try:
                    async with peer.connected():
                        for slot in range(max(first, int(stage.now())), first + slots):
                            for burst in slot + 0.02, slot + 0.52:
                                await stage.pour([peer], frames, burst, burst + 0.03, 100)
                        return
                except TimeoutError:
                    pass

        shares, *_ = await asyncio.gather(stage.cost([0, 1], first, first + slots), *map(pester, peers))
        return too_dear({0: shares[0]}, shares[1] + 0.1)

    return stage.play(attack)


def valid_singles_of_one_peer_stop_no_vote(make):
    """One roster node has 7,000 validators, and sends their singles to a node that merges nothing and to the builder."""
    stage = make(5, {4: 7000}, kind=Stage)
    slot = stage.slot() + 7
    frames = stage.single_frames(slot, stage.keys[4])

    async def attack(first, _):
        if first > slot:
            return ["the votes were not signed in time"]
        async with stage.connected([4], [3, stage.builder]) as peers:
            await stage.pour(peers, lambda _: frames, slot + 0.01, slot + 0.21, len(frames) * 5 // 4 + 10)

    stage.until(slot - 3)
    return stage.play(attack, 1)


def probes_of_roster_nodes_stop_no_vote(make):
    """16 roster nodes probe every honest one, so often that the acks alone would fill its ceiling of datagrams."""
    stage = make(20, dict.fromkeys(range(4, 20), 0), kind=Stage)

    def frames(slot):
        return [header(stage.chain, slot) + bytes([PROBE]) + short(0)]

    async def attack(first, slots):
        async with stage.connected(range(4, 20), stage.honest) as peers:
            for peer in peers:
                peer.link.tasks[1].cancel()  # it reads nothing more
            pouring = asyncio.create_task(stage.pour(peers, frames, first - 0.3, first + slots, 200))
            sent = []
            for slot in first + 1, first + 2:
                await stage.at(slot)
                sent.append(await stage.everywhere(stage.metric, "sent_frames_total"))
            await pouring
        sent = {node: sent[1][node] - sent[0][node] for node in stage.honest}
        stage.record.add("sent", datagrams=list(sent.items()))
        most = 12_288 + 20 + stage.size / 8 + 2 * (EMBEDDED + CLIENTS)
        return [
            f"node {node} sent {count} datagrams in a slot" if count > most else None for node, count in sent.items()
        ]

    return stage.play(attack)


def acknowledgements_cost_little(make):
    """A roster node gives another 2,000 singles to carry, and then sends `Got` at its full rate.

    No page says what that may cost, but that it is bounded. Half a core is more than twice what a node must have."""
    stage = make(5, {4: 2000}, kind=Stage)
    slot = stage.slot() + 5
    singles = {one: stage.single_frames(one, stage.keys[4]) for one in (slot, slot + 1)}
    gots = partial(stage.frames, items=[bytes([GOT]) + number(0) + number(0)] * 380)

    async def attack(*_):
        verdicts = []
        async with stage.connected([4], [3]) as peers:
            for one, frames in singles.items():
                await stage.pour(peers, singles.get, one + 0.01, one + 0.11, len(frames) * 5 // 2 + 10)
                span = one + 0.15, one + 0.9
                _, shares = await asyncio.gather(stage.pour(peers, gots, *span, FULL_RATE), stage.cost([3], *span))
                verdicts += too_dear(shares, 0.5)
        return verdicts

    stage.until(slot - 3)
    return stage.play(attack, 2)


def a_roster_nodes_junk_stops_no_vote(make):
    """The junk of `--flood`, from one roster node to both mergers, at its full rate."""
    stage = make(5, {4: 1000}, kind=Stage)

    def frames(slot):
        start, root = header(stage.chain, slot), eth.value_root(stage.chain.value(slot, 0))
        return [flood.junk(start, root, 1, stage.size) for _ in range(300)]

    async def attack(first, slots):
        async with stage.connected([4], [0, 1]) as peers:
            span = first, first + slots
            _, shares = await asyncio.gather(stage.pour(peers, frames, *span, FULL_RATE), stage.cost([0, 1], *span))
            return too_dear(shares, 0.5)

    return stage.play(attack)


def singles_through_a_spare_node_arrive(make):
    """An operator's node is down. Its 4,000 singles come in one request to a spare, which is a named guest.

    In two slots of three the other nodes are paused for a moment meanwhile, so that the singles come in a burst."""
    stage = make(5, {4: 4000}, kind=Stage)
    slot = stage.slot() + 7
    slots = range(slot, slot + 3)
    for one in slots:
        stage.singles(one, stage.keys[4], 0)

    async def attack(*_):
        verdicts = []
        for one in slots:
            await stage.at(one + 0.03)
            posting = asyncio.create_task(asyncio.to_thread(stage.post, stage.builder, one, stage.keys[4]))
            for when, what in [(0.06, signal.SIGSTOP), (0.16, signal.SIGCONT)] * (one > slot):
                await stage.at(one + when)
                for node in stage.honest:
                    stage.children[f"node-{node}"].send_signal(what)
            status, reply = await posting
            verdicts.append(None if status == 200 else f"the spare refused valid votes: {str(reply)[:200]}")
            await stage.at(one + 2 / 3)
            for node, held in (await stage.everywhere(stage.held, one)).items():
                lack = len(set(stage.keys[4]) - held)
                verdicts.append(f"node {node} lacks {lack} of the spare's votes in slot {one}" if lack else None)
        return verdicts

    stage.until(slot - 3)
    return stage.play(attack)


def answers_keep_to_their_quota(make):
    """Merger 0 is hostile. It answers a follower with a sum of most of the committee, so that it is not thought thin,
    and then with 1,000 disjoint pairs. Each pair that is counted is an answer taken.

    A request pays for 8 answers, and one for each wanted seat up to 64, but for none that came long before it.
    The even nodes follow this merger. They shun one that they hear and that supplies nothing. So each slot has a new
    victim, which hears it only from just before. Nodes 3 and 6 always hear it, and get nothing."""
    stage = make(7, {0: 5500}, kind=Stage)
    slot, large, paired = stage.slot() + 5, stage.keys[0][:3500], stage.keys[0][3500:]

    def answers(one):
        vote = stage.chain.messages.vote(stage.chain.value(one, 0))
        runs = [large, *(range(v, v + 2) for v in paired[::2])]
        total, *pairs = (stage.item(MERGE | ANSWER, run[0], len(run), stage.sign(run, vote)) for run in runs)
        return *stage.frames(one, [total]), stage.frames(one, pairs)

    frames = {one: answers(one) for one in (slot, slot + 1)}

    async def overstep(one, victim):
        total, pairs = frames[one]
        await stage.at(one - 0.1)
        async with stage.connected([0], [victim]) as [peer]:
            await stage.at(one + 0.1)
            if not any(of == one for of, _ in peer.requests):
                return f"not tried: node {victim} did not follow merger 0 in slot {one}"
            peer.link.send(total)
            await stage.pour([peer], lambda _: pairs, one + 0.12, one + 0.22, len(pairs) * 5 // 2)
            await stage.at(one + 0.32)
            paid = sum(8 + min(wanted, 64) for of, wanted in peer.requests if of == one)
            await stage.at(one + 0.95)
            taken = len(stage.held(victim, one) & set(paired)) // 2
        stage.record.add("answers", slot=one, taken=taken, paid=paid)
        said = f"node {victim} took {taken} answers for {paid}"
        if not taken or paid >= 1000:
            return f"not tried: {said}"
        return said if taken > paid else None

    async def attack(*_):
        async with stage.connected([0], [3, 6]):
            return await asyncio.gather(overstep(slot, 2), overstep(slot + 1, 4))

    stage.until(slot - 3)
    return stage.play(attack, 2)


def a_merger_that_supplies_nothing_is_shown_as_shunned(make):
    """Merger 0 answers every node's probes, so no fault explains its silence. The even nodes follow it."""
    stage = make(5, {0: 4}, kind=Stage)

    async def attack(first, slots):
        async with stage.connected([0], stage.honest):
            await stage.at(first + slots + 0.1)
        verdicts = []
        for node in 2, 4:
            said = stage.call(stage.api(node), "/sealcast/v1/node")[1]["data"]["shunned"]
            shown = said, stage.metric(node, "shunned_peers")
            verdicts.append(None if shown == ([0], 1) else f"node {node} shows {shown} as shunned")
        return verdicts

    return stage.play(attack, 2)


def cuts_and_evidence_keep_to_their_quota(make):
    """Merger 0 is hostile, and gives a follower a sum of 200, and 40 other singles. Once all is quiet it sends that
    sum's singles, which must change no count and not be pushed on, and then the 40's votes for the other head.

    The singles may cost the checks that its requests paid for, and the evidence 2. The node's counter is believed."""
    stage = make(5, {0: 240}, kind=Stage)
    keys, others = stage.keys[0][:200], stage.keys[0][200:]

    async def checks(peer, frames):
        before = stage.metric(peer.node, "checked_signatures_total")
        for frame in frames:
            peer.link.send(frame)
        await asyncio.sleep(0.3)
        return stage.metric(peer.node, "checked_signatures_total") - before

    async def main():
        verdicts, first = [], stage.start()
        await stage.at(first - 0.1)  # a merger that is heard and supplies nothing is passed over in later slots
        async with stage.connected([0], [2, 3, 4]) as peers:
            for slot in range(first, first + 3):
                cuts, rivals = stage.single_frames(slot, keys, 0, ANSWER), stage.single_frames(slot, others, 1)
                await stage.at(slot + 0.1)
                for peer in [peer for peer in peers if any(of == slot for of, _ in peer.requests)][:1]:
                    pushed = []
                    peer.hear_votes = lambda detail, *what, pushed=pushed: pushed.append((detail, *what))
                    peer.link.send(peer.frame(slot, MERGE | ANSWER, 0, keys))
                    for frame in stage.single_frames(slot, others):
                        peer.link.send(frame)
                    await stage.at(slot + 0.72)
                    before = stage.aggregates(peer.node, slot)
                    if not set(stage.keys[0]) <= stage.held(peer.node, slot):
                        continue
                    for_cuts, for_evidence = await checks(peer, cuts), await checks(peer, rivals)
                    paid = sum(8 + min(wanted, 64) for of, wanted in peer.requests if of == slot)
                    stage.record.add("checks", slot=slot, cuts=for_cuts, paid=paid, evidence=for_evidence)
                    verdicts.append(f"{for_cuts} checks of cuts, with {paid} paid for" if for_cuts > paid else None)
                    verdicts.append(f"{for_evidence} checks of evidence" if for_evidence > 2 else None)
                    verdicts.append("a count changed" if stage.aggregates(peer.node, slot) != before else None)
                    on = [one for one in pushed if one[1] == slot and set(one[4]) & set(keys)]
                    verdicts.append(f"{len(on)} finer cuts were pushed on" if on else None)
        return verdicts or ["not tried: no follower took the sum"]

    return asyncio.run(main())


def bad_datagrams_are_dropped(make):
    """Each holds a valid single of its own, which must not count. A good one must, and a replayed probe gets no ack."""
    stage = make(5, {4: 40}, kind=Stage)

    def spoilt(pair, frame, how):
        if how == "sealed with another key":
            forger = Pair(secrets.token_bytes(32), pair.peer, {})
            forger.public, forger.network = pair.public, pair.network
            return forger.payload(frame)[0]
        network, stamp = pair.network, pair.stamp
        pair.network = bytes(3) if how == "of another network" else network
        off = {"3 s old": -3_000_000, "3 s ahead": 3_000_000}.get(how)
        packet = bytearray(pair.seal(0x10, frame, stamp=off and pair.clock() + off))
        pair.network, pair.stamp = network, stamp if off else pair.stamp
        if place := {"with a wrong stamp": 15, "with a wrong tag": -1}.get(how):
            packet[place] ^= 1
        return bytes(packet)

    async def attack(first, slots):
        kinds = ["sealed with another key", "of another network", "3 s old", "3 s ahead", "with a wrong stamp"]
        kinds, verdicts = dict(zip(stage.keys[4], [*kinds, "with a wrong tag", "good"])), []
        for slot, identity in zip(range(first, first + slots), [4, None, 4]):
            async with stage.connected([identity], [slot % 4]) as [peer]:
                await stage.at(slot + 0.2)
                for validator, how in kinds.items():
                    peer.link.write(spoilt(peer.link.pair, peer.frame(slot, SINGLE, 0, [validator]), how))
                await stage.at(slot + 0.4)
                [probe], acks = peer.link.pair.payload(header(stage.chain, slot) + bytes([PROBE]) + short(7)), []
                for _ in range(3):
                    peer.acked.clear()
                    peer.link.write(probe)
                    await asyncio.sleep(0.3)
                    acks.append(peer.acked.is_set())
                verdicts.append(None if acks == [True, False, False] else f"a probe and two replays got acks: {acks}")
                held = stage.held(peer.node, slot)
                for validator, how in kinds.items():
                    wrong = (validator in held) != (how == "good")
                    verdicts.append(f"a datagram that is {how}: counted is {validator in held}" if wrong else None)
        bans = sum(stage.metric(node, "bans_total") for node in stage.running)
        return [*verdicts, f"{bans} bans" if bans else None]

    return stage.play(attack)


def keys_that_cancel_give_no_identity(make):
    """Three pairs of keys sum to zero. One pair alone votes for head 1. One joins the honest votes, as singles or as a
    batch. The third comes in a batch with a false signature. All that is served must verify, and not be the identity."""
    stage = make(5, {4: 6}, opposite=3, kind=Stage)
    alone, joining, forged = ((v, v + 3) for v in stage.keys[4][:3])

    def batch(slot):
        signed, item = stage.chain.messages, stage.chain.batch(0, joining, stage.chain.value(slot, 0))
        own = stage.sign(joining[:1], signed.membership(slot, 0, item["aggregation_bits"]))
        return item | {"signature": eth.IDENTITY, "batch_seal": eth.IDENTITY, "batcher_signature": own}

    def served(node, slot):
        """In all three forms."""
        root, api = eth.to_hex(eth.value_root(stage.chain.value(slot, 1))), stage.api(node)
        query = f"slot={slot}&committee_index=0&attestation_data_root={root}"
        packed = stage.call(api, f"/sealcast/v1/attestations/{slot}")[1].get("data", [])
        one = stage.call(api, f"/eth/v2/validator/aggregate_attestation?{query}")[1].get("data")
        return [*stage.aggregates(node, slot), *packed, *filter(None, [one])]

    def wrong(node, item):
        members, vote = stage.members(item), stage.chain.messages.vote(item["data"])
        if item["signature"] == eth.IDENTITY or item["signature"] != stage.sign(members, vote) or set(forged) & members:
            return f"node {node} gave {sorted(members)[-6:]} with {item['signature'][:12]}"

    async def attack(first, slots):
        verdicts = []
        async with stage.connected([4], stage.honest) as peers:
            for peer in peers:
                note = peer.note

                def hear(kind, peer=peer, note=note, **fields):
                    note(kind, **fields)
                    verdicts.extend([wrong(peer.node, fields["item"])] if kind == "heard" else [])

                peer.note = hear
            for turn, slot in enumerate(range(first, first + slots)):
                await stage.at(slot + 0.1)
                for place in 0, 1:
                    node = 2 + place * (turn % 2)
                    stage.post(node, slot, alone[place : place + 1], 1)
                    stage.post(node, slot, joining[place : place + 1]) if turn < 2 else None
                if turn == 2:
                    stage.call(stage.api(2), BATCHES, [batch(slot)])
                for fraction in 0.15, 0.4, 0.7, 0.9:
                    await stage.at(slot + fraction)
                    for node, items in (await stage.everywhere(served, slot)).items():
                        verdicts += [wrong(node, item) for item in items]
                    for peer in peers if fraction == 0.4 else ():
                        peer.ask(slot, REST, 0, stage.chain.order)
            false = stage.chain.batch(0, forged, stage.chain.value(slot, 0))
            stage.call(stage.api(2), BATCHES, [false])
            return verdicts + [wrong(2, item) for item in served(2, slot)]

    return stage.play(attack)


def delivered_means_that_a_peer_holds_it(make):
    """The only other nodes get no heads from their chain, so they count nothing."""
    stage = make(2, {}, kind=Stage)
    stage.headless |= {1, stage.builder}
    first = stage.start()
    for slot in range(first, first + 5):
        stage.until(slot + 1.2)
        [answer] = stage.call(stage.api(0), f"/sealcast/v1/votes/{slot}?id=7")[1]["data"]
        if len(stage.held(0, slot)) == EMBEDDED:
            wrong = answer["outcome"] == "delivered" and 7 not in stage.held(1, slot)
            yield f"slot {slot}: {answer['outcome']}, {answer['reason']}, and no peer has it" if wrong else None


CLAUSES = [
    a_reorg_costs_no_later_slot,
    identity_signatures_stop_no_vote,
    strangers_identities_cost_a_fixed_share,
    valid_singles_of_one_peer_stop_no_vote,
    probes_of_roster_nodes_stop_no_vote,
    acknowledgements_cost_little,
    a_roster_nodes_junk_stops_no_vote,
    singles_through_a_spare_node_arrive,
    answers_keep_to_their_quota,
    a_merger_that_supplies_nothing_is_shown_as_shunned,
    cuts_and_evidence_keep_to_their_quota,
    bad_datagrams_are_dropped,
    keys_that_cancel_give_no_identity,
    witnesses_get_votes_past_hostile_mergers,
    delivered_means_that_a_peer_holds_it,
]
