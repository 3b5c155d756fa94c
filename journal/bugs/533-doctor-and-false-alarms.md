# `doctor` passed starts that cast no vote, and healthy starts raised alarms

**Found** by a model that tested the operator's tools on real processes.

| how it showed | cause | fix |
| --- | --- | --- |
| `doctor` passed a record that the node's user could not write | It opened only a copy | It tries the record and its folder |
| It passed a damaged history beside the record, and keystores whose keys a restart would find retired | It read neither | It reads both, and compares with the running signer |
| It passed one port for two APIs, which the unit tried for ever, and an address of another machine | Nothing compared them | The first is bad input for a start too. `doctor` tries the address |
| It advised `network add-node` for a roster node whose chain had said nothing | "Not known yet" was taken for "off the roster" | It marks that as unchecked |
| Under the systemd unit, a moved signer warned for ever that its history was at risk | A note of the new path could not be saved, and failed each later save | That note is given up |
| Keys that were watched for raised `SealcastMissedDuties` | The node expected all that the roster gives it | Its signer tells it of those |

**Tests.** `crates/operator/tests/it/doctor.rs`, and `a_moved_service_with_read_only_keystores_does_not_warn_that_its_history_is_at_risk`.

**Cost.** One look-up a slot for each watched key.
