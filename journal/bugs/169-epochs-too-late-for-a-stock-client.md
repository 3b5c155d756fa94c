# 169. An external chain that gave epochs as late as the guide allowed cost Lodestar each epoch's first slot

**Who found it.** A tester of clients and beacon nodes, on real processes.

**How it showed.** With epochs given two slots ahead, Lodestar 1.39.1 lost the first slot of 4 epochs in 4. Given two epochs ahead, it lost none (measured).

**Cause.** It asks for an epoch's duties as the one before begins, as it may of any beacon node, and after a 503 not again until too late. The guides asked only for a slot's notice, which is enough for Sealcast's signer.

**Fix.** The guides say what stock clients need. A node cannot list duties before it has the seed, and an empty list would be a wrong answer, so no code has changed and there is no test.
