# 1253. A full store passed for well, and other faults had a false cause

**Fixed.** Found by a model that read public reports of other signers and stores, and by one that tested the operator's tools.

| how it showed | cause | fix |
| --- | --- | --- |
| With etcd's alarm for space, health said `ready`, `member_up` was 1 and `doctor` said `ok` | Members were tried only with reads | Each is asked for its alarms every second. The message has the cure |
| A member with no gateway, with a certificate only for servers, or with users, got a false cause or none. So did the signer's own expired certificate | One piece of advice ended every error, and only a member's first failure was logged | Each cause has its own words, and each new one is logged |
| `doctor` could not read a remote signer's settings | It knew only a node's | It checks that signer's files, disk and record |
| `doctor` wrote to an empty store | It connected as a signer does | It only reads |

**Tests.** In `crates/signer/tests/shared/members.rs`, against a real etcd, and `it_takes_a_remote_signers_settings`.
