"""The smaller promises of the guides and the API's description."""

from world import home, is_client

from .facts import moment


def nobody_honest_is_banned(facts):
    for entry in facts.answered("metrics"):
        yield f"node {entry['node']} had banned a peer by {moment(entry['at'])}" if entry["reply"]["bans"] else None


def evidence_is_true(facts):
    for entry in facts.answered("evidence"):
        for evidence in entry["reply"]["data"]:
            first, second, accused = evidence["first"], evidence["second"], {int(v) for v in evidence["validators"]}
            field = {"double_vote": "data", "double_seal": "batcher"}.get(evidence["kind"], "aggregation_bits")
            good = facts.genuine(first) and facts.genuine(second) and first[field] != second[field]
            good = good and accused <= facts.members(first) & facts.members(second)
            good = good and all(map(is_client, accused - facts.shared))
            yield None if good else f"node {entry['node']}: {evidence['kind']} against {accused}"


def committees_and_homes_agree(facts):
    for entry in facts.answered("committees"):
        theirs = [[int(v) for v in committee["validators"]] for committee in entry["reply"]["data"]]
        yield None if theirs == facts.chain.committees(entry["slot"]) else f"committees of slot {entry['slot']}"
    for entry in facts.answered("homes"):
        good = all(int(one["home"]) == home(int(one["validator_index"])) for one in entry["reply"]["data"])
        yield None if good else f"homes at node {entry['node']}"


def refusals_say_what_to_resend(facts):
    for posted in (posted for posted in facts.posted if posted.reason in ("overlap", "spans_homes")):
        groups = [{int(v) for v in group} for group in posted.failure.get("resend", [])]
        if posted.reason == "overlap":
            good = groups and all(len(group) == 1 and group < posted.members for group in groups)
        else:
            homes = {home(v) for v in posted.members}
            good = sorted(map(sorted, groups)) == sorted(
                sorted(v for v in posted.members if home(v) == h) for h in homes
            )
        yield None if good else f"{posted}: {posted.failure}"


def bad_requests_get_an_error(facts):
    for entry in (entry for entry in facts.of["bad request"] if entry["status"]):
        good = entry["status"] in (400, 401) and entry["reply"]["message"]
        yield None if good else f"node {entry['node']}: {entry['path']} gave {entry['status']}"


def ends_only_when_told(facts):
    """No process dies by itself, and SIGTERM ends each with exit code 0."""
    for entry in (entry for entry in facts.of["process"] if entry["event"] == "ended"):
        yield None if entry["code"] == entry["wanted"] else f"{entry['name']} ended with {entry['code']}"


CLAUSES = [
    nobody_honest_is_banned,
    evidence_is_true,
    committees_and_homes_agree,
    refusals_say_what_to_resend,
    bad_requests_get_an_error,
    ends_only_when_told,
]
