# 728. The credential's endpoint took unknown parameters

**Found by** a model that checked replies against `docs/openapi.yaml`, which promises a 400 for those.

**Cause and fix.** Neither handler named the parameters that it takes. Both do now, at no cost. The test of a credential's post in `members.rs` asks with a misspelt one.
