"""What share of the mergers' places an attacker with a fifth of the stake wins, by how many nodes it lists."""

import random

ROWS, PLACES, HONEST, EPOCHS = 40, 64, 8000, 20


def share(honest: list[float], hostile: int, power: float, most: int) -> float:
    """The attacker spreads its stake evenly over `hostile` nodes. Each node has `most` lots, which weigh stake ** power."""
    nodes = [(stake, False) for stake in honest] + [(sum(honest) / 4 / hostile, True)] * hostile
    random.shuffle(nodes)
    won = 0
    for row in [*range(ROWS)] * EPOCHS:
        order = sorted(nodes[row::ROWS] * most, key=lambda node: random.expovariate(node[0] ** power))
        won += sum(is_hostile for _, is_hostile in order[:PLACES])
    return won / (ROWS * PLACES * EPOCHS)


random.seed(1)
for name, stakes in [("equal", [1.0] * HONEST), ("zipf", [max(n, 8) ** -1.1 for n in range(1, HONEST + 1)])]:
    for draw in (1, 1), (0.5, 1), (2, 1), (8, 1), (1, 2), (1, 4):
        print(
            name, draw, {hostile: f"{share(stakes, hostile, *draw):.0%}" for hostile in (100, 500, 2000, 8000, 32000)}
        )
