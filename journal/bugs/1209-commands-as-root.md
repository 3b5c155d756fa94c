# 1209. Commands as root followed a link, or wrote a request that the signer could not read

**Fixed.** Found by models that read the code, and tested the operator's commands.

**How it showed.** A link in place of the signer's folder had `keys vouch` remove and write files elsewhere. Under `umask 077`, `state-home` failed with `EOF while parsing a value`. And `begin-record` printed a password in the address that it refused.

**Cause.** The folder was used by its path, and the request had the command's umask. The message quoted the address.

**Fix.** The folder is opened once, through no link from one user to another's folder, and the request is always readable. The message leaves the address out.

**Test.** The tests in `drop_box.rs`, and `test_1209_` in `interop/test_leavings.py`.
