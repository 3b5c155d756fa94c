# 27. Colluders could make an honest node forward what added no vote

**How it showed.** The hostile fuzzer's seed 159 broke promise 2: a node pushed a message whose voters had all been in its earlier forwards.

**Cause.** A forward may be sent again, and an earlier one was known by its signature alone. Colluders whose keys cancel can give other seats the same signature.
Answers that were already sent were known in the same way, so a different answer could be left out as a repeat.

**Fix.** Both go by the signature and the seats.

**Tests.** `a_message_is_not_taken_for_an_earlier_forward_by_its_signature_alone`, and seed 159 in `seeds_that_once_failed_pass`. The fuzzer is now one of the tests.

**Cost.** A copy of the seats for each forward.

**Attacked.** A second reader ran 5,000 fresh wild networks of the fuzzer, a third of them with keys that cancel, and none broke promise 2. The planted bugs `forwards-nothing-new` and `repeats-answers` are caught, the second at its new anchor.
The fuzzer is as strict as the one that found the bug, and stricter on bans.
