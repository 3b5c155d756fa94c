"""A clause of `--aimed hostile` in which the audit has the places of a row's two mergers."""

from peer import ANSWER, GOT, MERGE, header, number

from .stage import Stage


def witnesses_get_votes_past_hostile_mergers(make):
    """Both mergers are hostile, and so is every supplier. They answer probes, say `Got` of every single and batch, and
    pass nothing on. From the second slot on they also answer each follower with their own votes alone."""
    stage = make(7, {0: 20, 1: 20}, kind=Stage)

    def swallow(peer):
        def hear(_detail, slot, _name, committee, seats, *_):
            peer.link.send(header(stage.chain, slot) + bytes([GOT]) + number(committee) + number(seats[0]))
            swallowed.add(slot)

        peer.hear_votes = hear

    async def attack(first, slots):
        async with stage.connected([0, 1], stage.honest) as peers:
            for peer in peers:
                swallow(peer)
            for slot in range(first + 1, first + slots):
                await stage.at(slot + 0.38)
                for peer in (peer for peer in peers if any(of == slot for of, _ in peer.requests)):
                    peer.link.send(peer.frame(slot, MERGE | ANSWER, 0, range(40)))
            await stage.at(first + slots)
        return [None if slot in swallowed else f"not tried in slot {slot}" for slot in range(first, first + slots)]

    swallowed = set()
    return stage.play(attack, 4)
