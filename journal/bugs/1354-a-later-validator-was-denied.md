# 1354. `add-node --deposits` denied a validator that had joined later

**How it showed.** Found by a model that tested the operator's tools. Of an active validator of a beacon chain, the command said "is not a validator of this network; leave it out".

**Cause.** It looks keys up in the network file's table, which has only those of the start.

**Fix.** Where a chain adds validators, the message says what is known, and how to name such a validator: by its index.

**Test.** `a_refused_edit_names_its_fix_and_changes_nothing`.
