# `doctor` passed what a start refused, and settings did not mean what they said

**Found** by a model that tested the operator's tools on real processes. The last two rows were its leads.

| how it showed | cause | fix |
| --- | --- | --- |
| `doctor` passed `keymanager_api` with no token file | Those rules were checked only where the ports are taken | `Settings::check` serves both. `doctor --config` also checks the settings against the network's feed |
| `doctor --peer` said nothing of whether a peer hears a home staker | A peer names only roster nodes, and the check was skipped in silence | It is marked as unchecked. Naming guests would tie members to their identities in a public API |
| `--config conf/node.toml --print-config`, saved in `conf`, looked in `conf/conf` | Paths were printed from the working folder, and are read from the file's | They are printed in full when the settings come from another folder |
| `doctor` passed a record of another network or a newer release | It never looked | It opens a copy, and warns of signs of damage |
| `--boot`, `--guest` and `--stopped-node` added to the settings file's lists | They were written so | They override them, as the guide says of all flags |

**Tests.** `doctor_fails_what_a_start_would_refuse`, `printed_settings_name_the_same_files_wherever_they_are_saved`, `a_flag_overrides_a_list_in_the_settings_file`, and a line of the first test in `members.rs`.

**Cost.** Whoever relied on adding to those lists must give them whole. `doctor --config` fails if the feed's settings are given to the node only by flags.
