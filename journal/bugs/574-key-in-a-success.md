# 574. A relayed 200 gave a client the key in a beacon node's address

**Who found it.** A model, by reading. It was then shown on real processes.

**How it showed.** A reply with status 200 repeated the request, with `?apikey=`, and the client got it whole.

**Cause.** [Bug 559](559-key-in-an-error.md) blanked only refusals, since blanking a word such as `mainnet` or `1234` would spoil a block or the constants.

**Fix.** A success in text is blanked too, and so are a stream's comments, but for what could be the chain's data: a string that is hex, a number or one name.

**Test.** `test_574_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** A secret that looks like a name or a number still passes where it is a whole JSON string. So does one beyond a reply's first 32 MB, in an event's data, or in a comment that arrives in two pieces.
