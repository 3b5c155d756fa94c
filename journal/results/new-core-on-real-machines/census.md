# The census

For a node's slot at `c5e2f9ff`. Frames and kB are the core's, without comparisons after the slot or datagrams' headers. A frame is charged to the first cause that it holds.
A mode is the percentage of nodes' slots that had it after their first tenth, or the mean of its highest figure. The first two columns are simulated, and the others measured.

| | busy-cluster | long stalls | the day | its late block | its first warm-up slot | 2 s | the crash | the split | the heal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| checks all | 824 | 982 | 926 | 1,566 | 1,570 | 1,191 | 1,028 | 1,667 | 2,109 |
| checks answered-late-sums | 239 | 254 | 282 | 424 | 591 | 79 | 277 | 394 | 540 |
| checks answered-originals | 21 | 32 | 29 | 71 | 123 | 35 | 72 | 112 | 249 |
| checks answered-sums | 202 | 303 | 243 | 560 | 347 | 557 | 291 | 642 | 577 |
| checks cells | 112 | 141 | 125 | 227 | 158 | 306 | 124 | 164 | 295 |
| checks jobs | 37 | 54 | 47 | 68 | 75 | 38 | 63 | 79 | 82 |
| checks late-cells | 89 | 89 | 87 | 132 | 123 | 54 | 81 | 78 | 138 |
| checks memberships | 31 | 31 | 30 | 30 | 31 | 26 | 28 | 31 | 15 |
| checks originals | 93 | 93 | 92 | 92 | 97 | 89 | 94 | 136 | 99 |
| checks pieces | 38 | 40 | 38 | 29 | 88 | 40 | 51 | 86 | 188 |
| checks shelved | 0 | 0 | 0 | 1 | 12 | 4 | 10 | 24 | 6 |
| frames acks | 87 | 192 | 208 | 238 | 456 | 330 | 228 | 271 | 236 |
| frames all | 666 | 1,082 | 1,046 | 1,511 | 2,326 | 1,731 | 1,405 | 2,328 | 2,066 |
| frames answers | 2 | 21 | 12 | 54 | 95 | 61 | 53 | 136 | 217 |
| frames asks | 2 | 21 | 12 | 49 | 63 | 47 | 57 | 86 | 65 |
| frames bridge-answers | 0 | 0 | 0 | 0 | 1 | 0 | 0 | 0 | 1 |
| frames bridging | 38 | 59 | 58 | 60 | 77 | 59 | 58 | 105 | 67 |
| frames cells | 69 | 69 | 69 | 69 | 69 | 69 | 62 | 69 | 81 |
| frames cells-again | 5 | 40 | 10 | 91 | 60 | 210 | 37 | 71 | 177 |
| frames copies | 4 | 16 | 13 | 43 | 71 | 44 | 26 | 100 | 39 |
| frames counts | 0 | 0 | 3 | 3 | 16 | 11 | 0 | 0 | 0 |
| frames digests | 37 | 48 | 48 | 49 | 61 | 32 | 83 | 91 | 55 |
| frames exact-asks | 0 | 3 | 2 | 13 | 56 | 33 | 30 | 60 | 126 |
| frames far-probes | 18 | 65 | 112 | 100 | 291 | 151 | 174 | 368 | 142 |
| frames follows | 11 | 25 | 19 | 32 | 63 | 56 | 24 | 57 | 66 |
| frames late-cells | 71 | 71 | 81 | 85 | 135 | 60 | 104 | 132 | 145 |
| frames late-originals | 12 | 13 | 12 | 14 | 13 | 11 | 12 | 12 | 14 |
| frames late-totals | 68 | 73 | 89 | 131 | 255 | 4 | 90 | 124 | 127 |
| frames memberships | 23 | 23 | 23 | 23 | 23 | 22 | 21 | 23 | 23 |
| frames offers | 0 | 1 | 1 | 6 | 12 | 2 | 7 | 8 | 16 |
| frames originals | 46 | 46 | 45 | 44 | 45 | 46 | 41 | 47 | 44 |
| frames originals-again | 3 | 8 | 6 | 10 | 22 | 18 | 13 | 31 | 39 |
| frames pieces | 3 | 5 | 11 | 21 | 40 | 19 | 26 | 43 | 29 |
| frames receipts | 64 | 81 | 74 | 105 | 140 | 92 | 78 | 120 | 83 |
| frames row-probes | 22 | 42 | 31 | 38 | 51 | 32 | 40 | 39 | 50 |
| frames totals | 63 | 75 | 70 | 78 | 80 | 56 | 70 | 86 | 69 |
| frames totals-again | 18 | 85 | 38 | 156 | 131 | 266 | 74 | 249 | 157 |
| kB acks | 1 | 3 | 3 | 3 | 6 | 5 | 3 | 4 | 3 |
| kB all | 204 | 288 | 264 | 481 | 579 | 470 | 379 | 728 | 750 |
| kB answers | 1 | 12 | 6 | 33 | 47 | 39 | 25 | 81 | 139 |
| kB asks | 0 | 6 | 3 | 14 | 15 | 14 | 24 | 45 | 26 |
| kB bridging | 0 | 1 | 1 | 2 | 1 | 1 | 1 | 1 | 1 |
| kB cells | 36 | 37 | 37 | 43 | 40 | 36 | 34 | 38 | 78 |
| kB cells-again | 1 | 12 | 3 | 27 | 17 | 63 | 19 | 39 | 79 |
| kB copies | 1 | 5 | 4 | 14 | 24 | 14 | 9 | 34 | 13 |
| kB counts | 0 | 0 | 1 | 1 | 3 | 2 | 0 | 0 | 0 |
| kB digests | 3 | 6 | 5 | 6 | 8 | 4 | 11 | 11 | 8 |
| kB exact-asks | 0 | 0 | 0 | 0 | 2 | 1 | 1 | 2 | 3 |
| kB far-probes | 0 | 1 | 1 | 1 | 3 | 2 | 2 | 4 | 1 |
| kB follows | 1 | 2 | 1 | 3 | 7 | 6 | 2 | 9 | 6 |
| kB late-cells | 27 | 30 | 35 | 45 | 78 | 20 | 71 | 121 | 123 |
| kB late-originals | 4 | 4 | 4 | 5 | 5 | 4 | 4 | 4 | 5 |
| kB late-totals | 44 | 36 | 56 | 62 | 127 | 1 | 45 | 61 | 68 |
| kB memberships | 6 | 6 | 6 | 6 | 6 | 6 | 6 | 7 | 7 |
| kB offers | 0 | 0 | 0 | 1 | 1 | 0 | 1 | 1 | 1 |
| kB originals | 16 | 16 | 16 | 16 | 15 | 16 | 14 | 16 | 16 |
| kB originals-again | 1 | 3 | 2 | 3 | 7 | 6 | 4 | 10 | 12 |
| kB pieces | 1 | 2 | 3 | 6 | 13 | 5 | 9 | 15 | 8 |
| kB receipts | 1 | 2 | 1 | 2 | 3 | 2 | 2 | 2 | 2 |
| kB row-probes | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 1 |
| kB totals | 52 | 62 | 59 | 89 | 67 | 56 | 60 | 76 | 58 |
| kB totals-again | 6 | 45 | 16 | 98 | 84 | 167 | 34 | 147 | 92 |
| mode ack-delay-ms | 29 | 78 | 60 | 69 | 91 | 150 | 48 | 101 | 88 |
| mode alarmed | 0 | 0 | 0 | 0 | 0 | 4 | 0 | 0 | 0 |
| mode alert | 63 | 99 | 91 | 97 | 87 | 98 | 90 | 100 | 69 |
| mode clock-disputed | 0 | 4 | 1 | 1 | 4 | 51 | 0 | 1 | 2 |
| mode congested | 39 | 41 | 44 | 95 | 98 | 60 | 67 | 100 | 100 |
| mode counts-off | 100 | 100 | 100 | 100 | 100 | 95 | 91 | 100 | 100 |
| mode far-ms | 296 | 317 | 321 | 312 | 375 | 364 | 303 | 321 | 316 |
| mode joined-late | 0 | 0 | 0 | 0 | 0 | 2 | 10 | 0 | 0 |
| mode lag-ms | 120 | 120 | 102 | 120 | 115 | 25 | 109 | 120 | 120 |
| mode live | 99 | 154 | 190 | 215 | 349 | 246 | 188 | 230 | 249 |
| mode mending | 0 | 15 | 15 | 17 | 74 | 94 | 90 | 100 | 98 |
| mode minds-late | 100 | 100 | 100 | 100 | 100 | 99 | 93 | 100 | 100 |
| mode near-ms | 83 | 104 | 90 | 99 | 151 | 205 | 92 | 139 | 109 |
| mode own-lag-ticks | 7 | 7 | 6 | 7 | 8 | 8 | 7 | 8 | 8 |
| mode pause-us | 15,000 | 15,000 | 15,000 | 15,000 | 15,000 | 7,810 | 13,659 | 15,000 | 15,000 |
| mode probed-everyone | 0 | 2 | 3 | 3 | 8 | 4 | 2 | 8 | 1 |
| mode shunned | 1 | 0 | 1 | 1 | 0 | 4 | 0 | 1 | 1 |
| mode silent | 1 | 8 | 24 | 23 | 108 | 41 | 59 | 233 | 73 |
| mode slow | 1 | 13 | 29 | 29 | 121 | 25 | 8 | 14 | 8 |
| mode timed-sources | 100 | 100 | 100 | 100 | 0 | 0 | 90 | 100 | 8 |
| mode troubled | 0 | 12 | 15 | 15 | 71 | 89 | 90 | 100 | 98 |
| mode uneasy | 0 | 14 | 14 | 15 | 94 | 88 | 90 | 100 | 98 |
| received frames | 663 | 1,077 | 1,030 | 1,480 | 2,217 | 1,715 | 1,238 | 1,853 | 1,922 |
