# 626. A fifth of the stake wins two fifths of the mergers

**Open, with no fix while a node has one place.** The model that built [the draw](../drawn-mergers.md) measured it, and one that read the design found that the manual's advice made it worse. It needs a roster of over 2,560 nodes.

**How it shows.** Beside 8,000 honest nodes with stakes by Zipf 1.1, a fifth of the stake on 2,000 or more nodes wins 37% to 43% of the places (simulated). Delivery is designed for a fifth.

**Why no draw mends it** (calculated). All but the largest 276 honest nodes hold a quarter of the honest stake, which is just what the attacker has. So it can make a copy of each of them.
A draw sees only stakes, and gives a copy as much as its original. The 276 fill at most 276 of the 2,560 places, so the copies get half of the rest: 45%.
To bring that to a fifth, each of the 276 needs at least 5.6 places. A place is sized for the least node that the promises cover, so that much load would make those nodes miss.
The earlier page has the attempts: other powers of the stake gave 49% to 64%, and four places for a node 33%.

**The advice.** The manual said to ask each node for a 2,500th of the stake. With those stakes only about 180 honest nodes have that much, and the attacker's 500 would be 73% of the roster.
It now says to keep the roster at 2,560 nodes or fewer, admitted by who runs them, and to let all others vote as members.

**Test.** `known_issue_626_a_fifth_of_uneven_stake_wins_a_fifth_of_the_places`.
