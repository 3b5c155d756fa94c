# 327. `doctor` passed a certificate that the node was not running on

**Found by** a tester of the operator's tools.

**How it showed.** An authority renewed the certificate on the disk, and the node went on with one that was about to expire. `doctor --config` passed, although the guide says that it compares them.

**Cause.** It only checked that the files could be used.

**Fix.** It compares the file's first certificate with the one that the node presents.

**Test.** `the_doctor_finds_a_certificate_that_was_renewed_under_the_node`.

**Cost.** If the node has a certificate and `--api` names a proxy with another, `doctor` fails, and says to give the node's own address.

**Attacked.** A tester read the change, and ran the finder's script again: `doctor` failed on the renewed certificate, with `--ca-file` and without. No proxy was tried.
