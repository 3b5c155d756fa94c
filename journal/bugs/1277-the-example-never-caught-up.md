# 1277. The example's client never caught up if only it lost its disk

**Fixed.** Found by a model that tested clients and connectors, on real processes.

**How it showed.** Its node knew a change that it did not, and answered each epoch with a 409 (measured).

**Cause.** It gets an old set's root by giving its node that set.

**Fix.** It first drops the changes that it does not know, with `DELETE`.

**Test.** `examples/own_chain/run.py` now has a client lose its blocks while its node keeps its data.

**Cost.** That node counts nothing until its client has caught up.
