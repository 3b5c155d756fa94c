# 559. A key in a beacon node's address was logged

**Who found it.** A model that tested a node beside made-up beacon nodes, on real processes.

**How it showed.** A 404 repeated the address, with `?apikey=`. The key was in the log and in `/sealcast/v1/node` (measured).

**Cause.** The start of any refusal was shown. So was what the JSON parser quoted, and a refusal was relayed as it came.

**Fix.** The address's user, password, path and query values are blanked in all three, and in a failed redirect. Each word of them is too, since servers escape the rest in many ways.

**Test.** `test_559_` in `interop/test_faulty_beacon_nodes.py`, and the test of `secrets.rs`.

**Cost.** A plain word in the path is blanked wherever a refusal has it. A secret under four characters is not.
