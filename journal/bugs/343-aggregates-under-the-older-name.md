# 343. The Remote Signing API refused aggregates under the name that Lighthouse uses

**Found by** a tester of clients, who read Lighthouse's source and sent its request by script. Lighthouse itself was not run.

**How it showed.** A request of type `AGGREGATE_AND_PROOF` got a 400, and the same one as `AGGREGATE_AND_PROOF_V2` was signed. So such a client failed each of its aggregation duties.

**Cause.** Only the newer name was known. Lighthouse sends the older under every fork.

**Fix.** Both names mean the same. The message must still be Electra's or later.

**Test.** A case in `test_the_other_duties_are_signed_under_the_fork_of_their_slot`, in `interop/`. The tester's script now passes.

**Cost.** None.

**Attacked.** By a tester who did not write the fix, on real processes beside made-up beacon nodes (measured). Both names gave the same signature for one aggregate. Lighthouse was not run.
