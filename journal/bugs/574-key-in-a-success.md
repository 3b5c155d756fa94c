# 574. A relayed 200 gave a client the key in a beacon node's address

**Who found it.** A model, by reading. It was then shown on real processes.

**How it showed.** A reply with status 200 repeated the request, with `?apikey=`, and the client got it whole.

**Cause.** [Bug 559](559-key-in-an-error.md) blanked only refusals, since blanking a word such as `mainnet` or `1234` would spoil a block or the constants.

**Fix.** A success in text is blanked too, and so are a stream's comments, but for what could be the chain's data: a string that is hex, a number or one name.

**Test.** `test_574_` in `interop/test_faulty_beacon_nodes.py`.

**Second fix.** A secret that looked like a name, a number or hex still passed as a whole string. So did any beyond a reply's first 32 MB, in an event's data, or in a comment that came in two pieces. Now only the Beacon API's own members count as data, and streams are cut only where a line or string ends. The second `test_574_` fails without this.

**Cost.** A reply that has a word of the address is parsed once more.

**What cannot be mended.** Within `data`, the password `1234` is the same bytes as validator 1234. Blanking it would spoil that validator's duties, and would tell the client the password.
So a node warns at its start of a password or a value in the query that has under 16 characters.
