# 103. A node stayed off the network until all its keystores were open

**Found by** a tester of the operator's tools.

**How it showed.** With 32 keystores and no cache, a restarted node joined after 13 s, and missed two or three slots that it was owed (measured, on two cores). Its
API hung meanwhile.

**Cause.** The signer was started, with all its scrypt, before the transport and the API.

**Fix.** The record is locked first. The keystores are then opened on threads of their own while the node runs, and the signer starts when all are open. So its
horizon is set as late as before. Until then the signer's endpoints answer 503. A keystore that does not open still ends the process with code 2.

**Test.** `a_node_gathers_votes_while_its_keystores_are_being_opened`, whose password comes through a pipe. The tester's script now misses no slot (measured).

**Cost.** A node with a wrong password is on the network for a moment before it ends. While keystores open, they compete with it for the CPU.

**Attacked.** A tester ended 112 lives by SIGKILL or SIGTERM, on current, old and empty disks, and found no conflict in 1,703 votes and 3,210 seals. A restart with
40 scrypt keystores missed 0 of 6 slots (measured). But `doctor` passed a node whose signer had not started: [bug 143](143-doctor-before-the-signer.md).
