# A fixed share for all strangers

**The problem.** Each of 32 strangers had a quota of 512 KiB a second, and nothing bounded their sum or what their bytes caused. Probes that each named another
far-off slot made the core queue an ack for each, ahead of all votes, faster than the uplink could send them. An outside audit found it. Going through
all else that a peer can cause found three more of the kind:

- six bytes named a set of seats whose bitset takes 8 KiB, and the decoder made it before anyone had held it against a committee;
- the bound on parts of split payloads was tested only when a payload began, so each could then grow 32-fold;
- off loopback, a reader without a token could take the whole uplink and a thread, and leave a reply of 29 MB (calculated) unread on each of 512 connections.

## Results

Measured with `cargo bench -p sealcast-operator --bench strangers`: four real nodes on loopback, 2 s slots, the victim's uplink 10 Mbit/s, 20 s of attack.
Dev profile (optimised), on a busy machine, three runs each, and the worst of them. Each cell is before → after. A slot is missed if a peer lacks a vote at two-thirds.

| attack | Mbit/s sent | sent back, Mbit/s | memory, from about 31 MB | CPU | slots missed of 10, and of the next 2 |
| --- | --- | --- | --- | --- | --- |
| none | 0 | 0 | 35 → 37 | 1.4% → 1.3% | 0 → 0 |
| probes from 32 | 15 | 4.4 → 0.34 | 368 → 37 | 21% → 10% | 9 and 2 → 0 |
| probes from 3,000 | 13 | 1.4 → 0.29 | 126 → 39 | 14% → 7.4% | 9 and 2 → 0 |
| wide sets | 125 | 0.01 → 0.01 | 41 → 37 | 92% → 7.3% | 0 → 0 |
| requests | 126 | 0.04 → 0.09 | 47 → 41 | 83% → 7.5% | 0 → 0 |
| forgeries from 3,000 | 75 | 0.10 → 0.08 | 39 → 39 | 5.0% → 5.1% | 0 → 0 |

Of the 3,000, under 100 ever get a place. One hostile roster node was tried only afterwards, once, in a release build: its probes got 2.8 Mbit/s of acks, its requests
took 13% of a core, and no slot was missed.

CPU is the whole node's, as a share of one core. What is left of it is mostly reading and refusing 13,000 to 45,000 datagrams a second, which no share can bound.

## Choices

| question | chosen | and not |
| --- | --- | --- |
| where | in the transport and the driver, which know nothing of frames | a rule for each item in the core: the hole was an item that nobody had thought of as costly. The core keeps its rations too |
| how to divide | half in equal parts, half in a pool | one bucket: a flooder then takes it all from a builder. Only equal parts: 4 KiB a second is too little for a voter when nobody attacks |
| how to bound CPU | measure the thread's time for each stranger's frame, and charge it as bytes | a price for each item, which goes stale with each change of the core. Wall time, which on a starved machine charges an honest builder for others' work |
| signature checks | a job's time goes to its bad claims | to all claims: a stranger with 2,000 good votes would be in debt for slots |
| answers over the share | dropped, and charged to what that stranger may send | only dropped: the core paces itself, and would go on spending its turns on them |
| sets of seats | keep the bytes, and make the bitset at first use | a bitset from the first seat on: two runs can still be far apart. A budget for each frame: an honest frame for large committees would get its sender banned. A limit given to the decoder: every caller must remember it |

A frame of such sets now takes 21 to 27 times its bytes once decoded (measured), where it took over 1,000 times (calculated). What is left is the size of a decoded item,
about 200 bytes, which a one-byte item also takes until its frame has been handled.

## Wrong guesses

- We took wide sets for an attack on memory. They are freed at once, so they cost 10 MB, but nearly a whole core.
- We expected forgeries from thousands of identities to be dear. A forger is banned, and keeps its place for 8 s, so few get a turn.

## Still open

- What the core does for a frame after it has taken it in is not timed, since one turn serves all peers.
- A hostile roster node's frames are bounded in bytes only. What they make the core keep and answer is for the core's own rations.
- "Opening a return path renews the merge quota" is a bug of a core, and no attacker in a run opens one. The core is now not told when a roster node does.
  It still hears of a new link when a node that it calls had forgotten it.

Fourteen [planted bugs](../lab/plant/bugs/6-transport.toml) in the transport are each caught by a test. With the driver's charge or the API's limit taken out by hand, their tests on a real node failed too.
