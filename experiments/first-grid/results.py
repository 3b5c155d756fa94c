#!/usr/bin/env python3
"""Draws the plot of performance.md from the medians of the runs in its table: ./results.py > results.svg"""

import math

COLOURS = {"measured": "#1d4ed8", "simulated": "#93b4f5", "published": "#9ca3af"}
# Label, how it was found, milliseconds, kB.
GROUPS = {
    "32 nodes, 5,120 validators": [
        ("flat", "measured", 992, 1862),
        ("subnets", "measured", 1107, 1422),
        ("grid", "measured", 281, 92),
    ],
    "2,500 nodes, 400,000 validators": [
        ("grid, real machines", "measured", 801, 212),
        ("grid", "simulated", 361, 293),
    ],
    "2,500 nodes, one vote each": [("Handel (mean, to 99%)", "published", 720, 46)],
}


def text(x, y, words, more=""):
    print(f'<text x="{x:.0f}" y="{y}" {more}>{words}</text>')


print('<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 760 290" font-family="sans-serif" font-size="13">')
print('<rect width="760" height="290" fill="#fff"/>')
text(190, 20, "settle p99, ms", 'font-weight="bold"')
text(480, 20, "sent by a node in a slot, kB", 'font-weight="bold"')
y = 24
for group, rows in GROUPS.items():
    y += 22
    text(8, y, group, 'font-weight="bold"')
    for label, how, millis, kilobytes in rows:
        y += 24
        text(20, y, label)
        for left, figure, most in ((190, millis, 1107), (480, kilobytes, 1862)):
            width = math.ceil(225 * figure / most)
            print(f'<rect x="{left}" y="{y - 13}" width="{width}" height="17" fill="{COLOURS[how]}"/>')
            text(left + width + 6, y, f"{figure:,}")
    y += 4
for place, (how, colour) in enumerate(COLOURS.items()):
    print(f'<rect x="{190 + 110 * place}" y="266" width="13" height="13" fill="{colour}"/>')
    text(209 + 110 * place, 277, how)
print("</svg>")
