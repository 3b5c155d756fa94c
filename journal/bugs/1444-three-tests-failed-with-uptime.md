# 1444. Three tests failed once the machine had been up for 83 minutes

**Fixed.** Found by a model that tested keys that leave a shared record, when it ran the signer's tests.

**Cause.** The clock in `crates/signer/src/tests/proofs.rs` showed 5,000 s after 1970. With a longer uptime than that, the time of the boot could not be counted back, and the signer took its clock to have been put back.

**Fix.** Their network has a genesis in 2023. No assertion has changed, and nor has the product.
