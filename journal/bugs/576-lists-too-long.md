# 576. A long list of votes never got past a beacon node's limit

**Who found it.** A model, by reading. It was then shown on real processes.

**How it showed.** 2,000 votes are 1.3 MB of JSON. Behind a proxy that takes a megabyte, as nginx does by default, none reached the beacon node.

**Cause.** A signer's votes of a slot were one post, a client's SSZ became JSON of nearly three times the size, and a 413 was final.

**Fix.** Any list in JSON is cut into lots of 512 kB. The first is halved until it gets no 413, and the others follow at that size. Refused items keep their places in the whole list.

**Test.** `test_576_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** The other lots wait for the first one's answer. The size is found anew for each post, and if one lot fails, all are posted again.

**Attacked** by a model that did not write the fix, on real processes. A timeout of the first lot ended the try, so a beacon node that was only slow never got the others. They are now posted all the same.
