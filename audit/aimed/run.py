"""Plays one aimed run, and judges it."""

import asyncio
import gc
import json
import os
import shutil
import time
from collections import Counter

import hosts
import judge
import record as records
from judge import conduct, counting, delivery, forwarding, signing
from judge.facts import Facts, Undecided
from world import NODES

from . import answers, changes, cuts, starved
from . import judge as aimed
from .play import BUILDERS

ALWAYS = [counting.aggregates_verify, counting.never_loses_a_vote, counting.accepted_is_counted]
ALWAYS += [forwarding.forwards_within_votes, delivery.delivered_by_two_thirds, signing.one_value_a_slot]
ALWAYS += [signing.one_batcher_a_slot, signing.one_membership_a_duty, conduct.nobody_honest_is_banned]
ALWAYS += [conduct.ends_only_when_told]
ON_TIME = [delivery.late_votes_spread, delivery.valid_is_accepted, delivery.refused_after_the_end]
ON_TIME += [delivery.final_after_the_end, delivery.every_node_was_read]
USUAL = [*ALWAYS, *ON_TIME, delivery.signers_vote]
ANSWERS = [aimed.a_missed_slot_is_not_served_as_final, aimed.liveness_does_not_guess, aimed.voted_does_not_guess]
ANSWERS += [aimed.outcomes_do_not_guess, aimed.steady_nodes_tell_who_voted, aimed.steady_nodes_tell_outcomes]
ANSWERS += [aimed.a_new_stream_gives_the_slot_as_it_stands, aimed.the_last_event_is_the_best]
WITNESSED = [aimed.witnessed_does_not_guess, aimed.steady_nodes_witness]
RESTARTS = [aimed.no_answer_before_catching_up, aimed.ready_means_caught_up, aimed.not_ready_before_it_has_heard_a_peer]
RESTARTS += [aimed.a_restarted_node_becomes_ready]
RESTARTS += [aimed.a_restart_shrinks_no_final_aggregate, aimed.ended_slots_are_kept_across_a_restart]
KEPT, IDLE = [counting.a_restart_loses_no_served_vote], [aimed.idle_keys_are_told_from_silent_ones]
CHANGES = [aimed.changes_survive_a_kill, aimed.no_change_is_acknowledged_unsynced]
CHANGES += [aimed.no_answer_from_a_stale_registry, conduct.committees_and_homes_agree]
ONLY_REPORTED = [aimed.the_last_votes_spread]  # no promise states its 200 ms; `late_votes_spread` decides
RUNS = {
    "bridges": (cuts.Bridges, USUAL),
    "one-way": (cuts.OneWay, USUAL),
    "builders": (cuts.Builders, USUAL),
    "together": (cuts.Together, USUAL),
    "introduced": (cuts.Introduced, USUAL),
    "last-holder": (cuts.LastHolder, USUAL),
    "last-follower": (cuts.LastFollower, USUAL),
    "mergers": (cuts.Mergers, USUAL + KEPT),
    "late": (cuts.Late, [*USUAL, aimed.the_last_votes_spread]),
    "overlaps": (cuts.Overlaps, USUAL),
    "doubled": (cuts.Doubled, USUAL),
    "leaps": (cuts.Leaps, USUAL),
    "skew": (cuts.Skew, ALWAYS),  # a slot ends by the node's clock, which the other clauses take to be true
    "restarts": (answers.Restarts, USUAL + RESTARTS + KEPT + ANSWERS + IDLE + WITNESSED),
    "pauses": (answers.Pauses, USUAL + ANSWERS + IDLE),
    "starved": (starved.Starved, [*USUAL, *ANSWERS, aimed.no_answer_before_catching_up, aimed.ready_means_caught_up]),
    "alone": (answers.Alone, [*USUAL, aimed.liveness_does_not_guess, aimed.voted_does_not_guess, *WITNESSED]),
    "confirmed": (answers.Confirmed, [*USUAL, *KEPT, aimed.a_confirmed_vote_outlives_its_node]),
    "changes": (changes.Changes, ALWAYS + ON_TIME + CHANGES),  # a signer whose chain is silent does not vote
}


def second_builder():
    NODES.extend(builder for builder in BUILDERS if builder not in NODES)


def run(name, seed, folder):
    folder.mkdir(parents=True)
    play, binary = RUNS[name][0], shutil.copy(os.environ["SEALCAST"], folder)
    second_builder()
    constants = hosts.make_network(binary, folder)
    chain = play.chain_type(seed, constants)
    for slot in range(play.slots + 3):
        chain.committees(slot)
    record = records.Record(folder / "record.jsonl", 0)
    player = play(chain, record, hosts.make_processes(binary, folder, record, play.sharing))
    gc.freeze()
    record.genesis = int(time.time()) + 6
    hosts.set_genesis(folder, record.genesis)
    about = {"aimed": name, "sharing": play.sharing, "commit": hosts.commit(), "cores": os.cpu_count()}
    record.add("run", seed=seed, constants=constants, slots=play.slots, **about)
    asyncio.run(player.play())
    record.close()
    os.remove(binary)


def report(entries, folder):
    """The audit's own clauses have their plants in its other runs. A new one that holds must catch its plant here."""
    second_builder()
    play, clauses = RUNS[entries[0]["aimed"]]
    facts = Facts(entries, play.chain_type(entries[0]["seed"], entries[0]["constants"]))
    findings, passed, unsure = {}, True, 0
    print(f"\n{'clause':52}{'checked':>9}{'broken':>8}{'undecided':>11}")
    for clause in clauses:
        results, name = list(clause(facts)), clause.__name__
        broken = [result for result in results if type(result) is str]
        undecided = [f"undecided: {result}" for result in results if type(result) is Undecided]
        remark = "" if results else "NOT TRIED"
        if results and not broken and clause in aimed.PLANTS:
            plants = [aimed.PLANTS[clause], *aimed.MORE.get(clause, [])]
            caught = all(judge.notices(clause, plant, facts, set()) for plant in plants)
            remark = "plant caught" if caught else "PLANT NOT CAUGHT"
        findings[name], unsure = broken + undecided, unsure + len(undecided)
        if clause in ONLY_REPORTED:
            remark = f"{remark} (only reported)".strip()
        else:
            passed &= not broken and not remark.isupper()
        print(f"{name:52}{len(results):9}{len(broken):8}{len(undecided):11}  {remark}", flush=True)
        for failure in broken[:5] + undecided[:2]:
            print(f"    {failure[:300]}")
        if broken and clause in (delivery.delivered_by_two_thirds, delivery.late_votes_spread):
            print(f"    by slot: {dict(Counter(int(failure.split(', ')[1].split()[1]) for failure in broken))}")
    (folder / "findings.json").write_text(json.dumps(findings, indent=1))
    return judge.conclude(facts, passed, unsure)
