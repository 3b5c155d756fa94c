"""Holds a record against every clause, and then shows that each clause can fail."""

import json
from collections import Counter

from world import Chain

from . import batching, conduct, counting, delivery, forwarding, plants, signing
from .facts import Facts, Undecided

PROMISES = [counting, forwarding, delivery, signing, batching, conduct]


def notices(clause, plant, facts, broken):
    try:
        edits = plant(facts)
    except (StopIteration, IndexError, ValueError):
        return False  # the record has nothing to plant it in
    replaced = {id(old): new for old, new in edits if old}
    *entries, last = [new for entry in facts.entries if (new := replaced.get(id(entry), entry))]
    planted = Facts([*entries, *(new for old, new in edits if not old), last], facts.chain)
    return any(type(failure) is str and failure not in broken for failure in clause(planted))


def report(entries, folder):
    """Prints the verdict, writes all findings to `findings.json`, and returns the exit code."""
    run, findings, passed, unsure = entries[0], {}, True, 0
    facts = Facts(entries, Chain(run["seed"], run["constants"]))
    print(f"\n{'clause':52}{'checked':>9}{'broken':>8}{'undecided':>11}  planted violation")
    for promise in PROMISES:
        for clause in batching.clauses(facts) if promise is batching else promise.CLAUSES:
            name, results = f"{promise.__name__.split('.')[1]}: {clause.__name__}", list(clause(facts))
            broken = [result for result in results if type(result) is str]
            undecided = [f"undecided: {result}" for result in results if type(result) is Undecided]
            findings[name], unsure = broken + undecided, unsure + len(undecided)
            planted = [getattr(plants, clause.__name__), *plants.MORE.get(clause.__name__, [])]
            noticed = all(notices(clause, plant, facts, set(broken)) for plant in planted)
            passed &= bool(results) and noticed and not broken
            remark = "NOT TRIED" if not results else "caught" if noticed else "NOT CAUGHT"
            print(f"{name:52}{len(results):9}{len(broken):8}{len(undecided):11}  {remark}", flush=True)
            for failure in broken[:5] + undecided[:5]:
                print(f"    {failure[:300]}")
    for clause in (clause for clause in batching.CLAUSES if clause not in batching.clauses(facts)):
        mode = "with" if facts.shared else "without"
        print(f"{'batching: ' + clause.__name__:80}  not tried {mode} --shared-keys")
    (folder / "findings.json").write_text(json.dumps(findings, indent=1))

    loads = [entry["load"] for entry in facts.of["load"]]
    disks = Counter(life.disk for lives in facts.lives.values() for life in lives[1:])
    print(f"\n{len(facts.posted)} singles and batches posted; {sum(map(len, facts.counted.values()))} votes counted")
    print(
        f"restarts by disk: {dict(disks)}; pauses: {sum(map(len, facts.pauses.values()))}; cuts: {len(facts.of['cut'])}"
    )
    offers, clocks = [entry["asked"] for entry in facts.of["offered"]], sum(map(len, facts.wrong_clocks.values()))
    print(f"wrong clocks: {clocks}; strangers' offers: {len(offers)}, of which {sum(offers)} were asked for")
    print(
        f"commit {run['commit']}, seed {run['seed']}, load {min(loads):.0f} to {max(loads):.0f} on {run['cores']} cores"
    )
    verdict, code = ("FAIL", 1) if not passed else ("UNDECIDED", 3) if unsure else ("PASS", 0)
    print(verdict, f"with {unsure} undecided" if unsure else "")
    return code
