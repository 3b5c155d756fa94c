# 831. Exported keys signed again once their keystores were restored

**Who found it.** A model that tested the operator's tools, on real processes.

**How it showed.** After an export, the keystores alone were put back from a backup, with their older `sealcast-history`. The keys voted on the very data folder that had exported them.

**Cause.** The data folder kept the retirement only of keys for which the export had found no keystore.

**Fix.** It keeps all. Restored keystores have then missed an export, as those of [bug 530](530-keys-came-back-with-others.md) had, and the same rule retires them.

**Test.** `keystores_that_are_restored_to_before_their_export_stay_retired_on_its_data_folder`.

**Cost.** A fresh copy of exported keystores needs their history, or `keys import` of itself, to sign on the old data folder. A folder that gets exported keys now has a `sealcast-history` of version 2, which the previous release refuses.
