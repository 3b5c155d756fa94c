# 751. A client with many keys could not find its validators

**Fixed.** A model that tested a node beside made-up beacon nodes suspected it.

**How it showed.** `/eth/v2/debug/beacon/states/head` got a 404 (measured). By their source, some releases of go-eth2-client read it when they look for many validators, so their clients would have had no duties. None was run.

**Cause.** Nothing under `debug` was relayed.

**Fix.** That one path is, for clients that may write. A spare is asked only once the first has failed.

**Test.** `test_751_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** Such a client can make the beacon node write out its state, as it could without Sealcast.
