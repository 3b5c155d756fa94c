# 364. A vouch straight after a start was thrown away, and a roster edit could wait for a signer for ever

**Found by** a tester of the operator's tools, on real processes, and the last point by the audit. None gave a wrong answer.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `keys vouch`, given while keystores opened, failed after 5 s | a signer cleared away an earlier life's vouch only once they were open | it does so before, with its folder locked as it was | `a_vouch_that_is_given_while_keystores_are_opened_is_taken` |
| `network add-node` hung while a signer's keystores were in the network file's folder | both locked that folder | an edit locks the file, and again if that was replaced meanwhile | `a_network_file_can_be_edited_while_a_signer_uses_the_keystores_beside_it`; `edits_of_a_network_file_that_come_at_once_are_all_kept` guards the lock |
| a signer that started during `keys export-history` blamed another signer | an export takes the same lock | the message and the guide name it. The signer must not wait, since those keys are leaving | |

**Cost.** Edits by this release and by an earlier one at the same moment do not lock each other out. If keystores take over 5 s to open, a vouch still fails, and says why.

**Attacked.** A tester ran 48 `add-node` edits, 24 at a time and half of them through a link, while a signer held the keystores in the file's folder: all were kept. A vouch 0.15 s after a start was taken, though with only two keystores; the new message was only read.
