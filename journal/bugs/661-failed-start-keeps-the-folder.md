# 661. A failed start keeps an embedded node's folder or port

**Fixed.** Found by a model that tested the clients and connectors.

**How it showed.** `Node::start` found its UDP port taken. With the port free, the next try failed with "another signer is using data/signer". After a wrong password, the next try could find the port taken.

**Cause.** The thread that opens keystores holds the folder's lock and cannot be stopped, and it was started before the port was taken. Only an orderly stop waited for the threads that hold the ports.

**Fix.** The port is taken before the keys are opened, and a failure waits for those threads as a stop does.

**Test.** `a_start_that_fails_keeps_neither_the_folder_nor_a_port`.

**Cost.** None. A node that crashes while its keystores are being opened still leaves the lock held until they are open.
