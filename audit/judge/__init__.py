"""Holds a record against every clause, and then shows that each clause can fail."""

import json
from collections import Counter

from world import Chain

from . import batching, bounds, conduct, counting, delivery, forwarding, plants, signing, wire
from .facts import Facts, Undecided

PROMISES = [counting, forwarding, delivery, signing, batching, conduct, wire]


def notices(clause, plant, facts, broken):
    try:
        edits = plant(facts)
    except (StopIteration, IndexError, ValueError):
        return False  # the record has nothing to plant it in
    replaced = {id(old): new for old, new in edits if old}
    *entries, last = [new for entry in facts.entries if (new := replaced.get(id(entry), entry))]
    planted = type(facts)([*entries, *(new for old, new in edits if not old), last], facts.chain)
    return any(type(failure) is str and failure not in broken for failure in clause(planted))


def hold(clauses, facts, folder):
    """Takes (name, clause, plants). Prints a line for each, writes `findings.json`, and returns (passed, undecided)."""
    findings, passed, unsure = {}, True, 0
    print(f"\n{'clause':52}{'checked':>9}{'broken':>8}{'undecided':>11}  planted violation")
    for name, clause, planted in clauses:
        results = list(clause(facts))
        broken = [result for result in results if type(result) is str]
        undecided = [f"undecided: {result}" for result in results if type(result) is Undecided]
        findings[name], unsure = broken + undecided, unsure + len(undecided)
        noticed = all(notices(clause, plant, facts, set(broken)) for plant in planted)
        passed &= bool(results) and noticed and not broken
        remark = "NOT TRIED" if not results else "caught" if noticed else "NOT CAUGHT"
        print(f"{name:52}{len(results):9}{len(broken):8}{len(undecided):11}  {remark}", flush=True)
        for failure in broken[:5] + undecided[:5]:
            print(f"    {failure[:300]}")
    (folder / "findings.json").write_text(json.dumps(findings, indent=1))
    return passed, unsure


def conclude(facts, passed, unsure):
    """Prints the verdict, and returns the exit code."""
    run, loads = facts.entries[0], [entry["load"] for entry in facts.of["load"]]
    disks = Counter(life.disk for lives in facts.lives.values() for life in lives[1:])
    print(
        f"restarts by disk: {dict(disks)}; pauses: {sum(map(len, facts.pauses.values()))}; cuts: {len(facts.of['cut'])}"
    )
    print(
        f"commit {run['commit']}, seed {run['seed']}, load {min(loads):.0f} to {max(loads):.0f} on {run['cores']} cores"
    )
    verdict, code = ("FAIL", 1) if not passed else ("UNDECIDED", 3) if unsure else ("PASS", 0)
    print(verdict, f"with {unsure} undecided" if unsure else "")
    return code


def clauses(facts):
    for promise in PROMISES + [bounds] * facts.entries[0].get("flooding", False):
        for clause in batching.clauses(facts) if promise is batching else promise.CLAUSES:
            planted = [getattr(plants, clause.__name__), *plants.MORE.get(clause.__name__, [])]
            yield f"{promise.__name__.split('.')[1]}: {clause.__name__}", clause, planted


def report(entries, folder):
    facts = Facts(entries, Chain(entries[0]["seed"], entries[0]["constants"]))
    outcome = hold(clauses(facts), facts, folder)
    for clause in (clause for clause in batching.CLAUSES if clause not in batching.clauses(facts)):
        mode = "with" if facts.shared else "without"
        print(f"{'batching: ' + clause.__name__:80}  not tried {mode} --shared-keys")
    print(f"\n{len(facts.posted)} singles and batches posted; {sum(map(len, facts.counted.values()))} votes counted")
    offers, clocks = [entry["asked"] for entry in facts.of["offered"]], sum(map(len, facts.wrong_clocks.values()))
    print(f"wrong clocks: {clocks}; strangers' offers: {len(offers)}, of which {sum(offers)} were asked for")
    return conclude(facts, *outcome)
