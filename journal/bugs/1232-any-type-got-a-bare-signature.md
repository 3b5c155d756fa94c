# 1232. `Accept: */*` got a bare signature

**Who found it.** A model that read other clients' sources, and sent their requests.

**How it showed.** Grandine leaves its HTTP library's `Accept` in place, and reads only JSON. It would have failed on every signature (read, not run).

**Cause.** Only `application/json` got JSON. Web3Signer gives it for `*/*` too.

**Fix.** So does the signing API. `/upcheck` stays text for `*/*`.

**Test.** The three headers in `interop/test_signing_api.py`.

**Cost.** A script that reads the bare signature from `curl` must send `Accept: text/plain`.
