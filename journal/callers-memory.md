# What callers can make a node hold

[Six unread replies ended a node](bugs/1290-unread-replies.md). Callers that read their replies had to keep working, and on loopback that includes a reply of 104 MB.

| option | outcome |
| --- | --- |
| Refuse large replies to all, as to strangers off loopback | Breaks callers that follow the manual |
| Close every connection that reads nothing for 10 s | A thousand requests take much less than that, so it bounds nothing |
| A room for whole replies, and a 503 when it is full | A crowd of honest builders would get 503s, and one reply can be larger than the room |
| Wait for room with the reply in hand | Those that wait hold as much as before |
| **Make lists as they are read, count shared bytes once, and drop a reply that finds no room and make it again later** | Chosen. A post that changes something cannot be answered again, so it waits 3 s with its reply, within its body's room |

## What the first try got wrong

- Those that waited for room went in order of arrival. Behind 800 unread requests, a voter's duties took 29 s (measured). The latest now goes first.
- 1,400 requests with addresses of 64 KB took the node to 338 MB in their connections' buffers alone (measured). Only 64 long ones are now worked on at once.
- A stranger's slow work gave its result to a connection that then waited for its turn, behind all other such work. Results would have piled up where no room counts them (by reading). That step now needs no turn.
- A stranger's connection that waits for its share of time looks as if its client did not read. The room now knows the difference.

## Measured

A node of 400,000 validators, whose ceiling is 256 MB, under a cap of 1 GiB. Callers with no token, with it, and as signers send at once, and read nothing. The peak is of resident memory, with the table of keys. One run each, on three shared cores.

| requests | peak in MB |
| --- | --- |
| none | 119 |
| all duties, read to the end by one caller | 138 |
| all duties, 45 times | 235 |
| 30,000 duties, 180 times | 172 |
| 65,536 validators, 180 times | 189 |
| a million ids, 45 times | 206 |
| an address of 64 KB, 1,400 times | 202 |
| 524,288 homes, 180 times | 224 |
| the liveness of 524,288, 180 times | 251 |
| all committees, 1,400 times | 181 |

In each, a writer's question about 2,000 duties was answered within 20 ms.

The rooms and the bodies are bounded one by one, and their sum is more than the ceiling of a small network. It takes the right to write to fill most of them.
Writers' bodies may take 64 MiB for votes, as much for a chain's epochs, and 256 MiB beside a beacon chain.
