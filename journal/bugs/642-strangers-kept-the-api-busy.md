# 642. Strangers kept the API's thread busy, and one reader made the others wait

**Found by** a model that read `SECURITY.md` against the promises, and then shown on a real node with one core and 40,000 validators. Each figure is measured, in one run of 10 s on a busy machine.

| load without the token | the API's thread, before and after | what suffered, before and after |
| --- | --- | --- |
| none | under 1% | a vote's post took 2 ms, and 28 at worst |
| 300 readers of the running slot, on loopback | 77%, 5% | a post: 126 ms at worst, 28 |
| 6 connections with a web page's headers | 72%, 4% | a post: 66 ms at worst, 36 |
| refused bodies in chunks of one byte | 89%, 5% | a post: 86 ms at worst, 19 |
| TLS handshakes, with an RSA key | 90%, 3% | a post on a new connection: 422 ms as a rule, 10 |
| one reader that lists all validators | | another reader: 4,498 ms as a rule, 1 |

**Cause.** The share was a layer around the handlers, and only off loopback. It went by the wall clock, and all waited for anyone's debt. Readers' questions also shared the votes' queue to the network thread.

**Fix.** The listener charges the CPU time of every step on a stranger's connection to one share, on any address. The address that has used least goes first, and has a reserve. Questions have a queue of their own, and the network thread takes one after each round of votes and frames.

**Tests.** In `floods.rs`, the three `..._cannot_keep_the_api_busy` and `a_reader_is_answered_while_another_pays_for_its_dear_questions`; and `a_vote_goes_ahead_of_any_number_of_readers`. Each failed before.

**Cost.** On loopback, where a token is set, readers without it now share a twentieth of a core. Strangers may spend a second of CPU at once, where they had 0.2 s. Readers at one address still wait for each other.
Handshakes from an address that has yet to show the token are within the share, so a flood from that very address, as through a TCP proxy, holds up a signer's first connection sooner than it did.

**Not built.** A thread of low priority for strangers would bound nothing on an idle machine, and could hold a lock that the network thread needs.
