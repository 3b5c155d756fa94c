# 18. One request with no token stopped a signer's votes

**How it showed.** A stranger posted 4.1 MB to `states/head/validators`: 65,536 `ids` and 970,000 `statuses`. The node worked on it for 175 s (measured).
A signer apart, which had the token, got no duties and cast no vote in that time, while health said 200. An ordinary list of 41,000 public keys cost it one slot.
A web page could do the same to a node on loopback.

**Cause.** There were three. Every status was compared for every validator, and every key was decoded before it was looked up. Strangers and token holders waited for
the same single turn at slow answers. And a stranger's work was charged afterwards with no limit, so all readers without the token then owed an hour.

**Fix.**
- The API is built twice, once for those who may write and once for strangers, web pages among them. Each has its own turn for slow answers, its own room for bodies and its own streams.
- No question is dear any more. Each status is looked for once. A long list of keys is found by one pass over the registry, with no decoding. `homes` and `liveness` refuse
  more than 524,288 items, which is more than a body can hold without repeats. Off loopback a stranger is refused over 65,536 duties before the reply is made, and not after.
  With 400,000 validators, the dearest questions that we found now take 0.2 to 0.4 s (measured).
- One answer is charged 300 ms at most, so the strangers' debt is 6 s at most. Their addresses take turns, so one that queues many requests delays another by a turn or two.
- Strangers' requests begin one by one, with a turn for all else between any two, on loopback too. There, 500 connections with many requests each had kept a token holder waiting over 500 ms (measured).
- The runtime has ten blocking threads in place of four, so that the slow answers and the key files together can never hold all of them.

We did not cap a stranger's list at a thousand keys, as was first suggested: honest tools send more, and the pass over the registry makes it needless.

**Tests.** `no_one_question_of_a_stranger_holds_up_duties_or_the_other_readers`, `strangers_who_take_every_stream_and_all_room_for_bodies_take_none_of_a_token_holders`,
`a_trusted_request_waits_for_few_of_those_that_strangers_have_sent_before_it` and `a_reader_waits_for_a_turn_or_two_of_another_address_and_not_for_all_its_requests`. `a_long_list_of_keys_finds_the_same_validators_as_short_ones` guards the new lookup.

**Cost.** A stranger's slow answer now runs beside a writer's, on one more thread, and their bodies may take 16 MiB more. An answer that takes over 300 ms on a slow machine gets more than its twentieth of the time.

**Attacked.** A second reader read the routes for other questions that are dear, such as repeated topics and long lists of keys, and found none. Handshakes were still
outside the turns: 480 at once against a 4,096-bit RSA key kept a token holder's open connection waiting up to 957 ms. They now take turns, and the same flood gave 9 ms (both measured).
A new connection still waits for those that have begun. The test is `other_work_waits_for_few_of_the_handshakes_that_strangers_begin_at_once`.
