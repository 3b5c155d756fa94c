# 1254. Renewed certificates and tokens were never read

**Fixed for clients.** Found by a model that read public reports of other signers and stores.

**How it showed.** A signer's certificate was renewed in good time. Once the old one had ended and two members had restarted, all votes stopped. So they did when a node restarted with a new certificate or token. The advice was to give the file that the signer had been given.

**Cause.** The files were read only at the start.

**Fix.** A client keeps what last worked, and reads the files again when that is refused. To read them for every connection would have been simpler, but fails while the other end still has the old ones, or while a file is half written.
The log and `doctor` warn for the last 14 days of the certificate that a signer shows the store.

**Tests.** `certificates_are_named_when_they_are_at_fault_and_read_again_when_they_are_renewed`, and `a_remote_signer_takes_up_its_nodes_new_token`.

**What is left.** A server still reads its certificate and tokens only at its start, as the guide says. `doctor` fails while they differ from the files.
