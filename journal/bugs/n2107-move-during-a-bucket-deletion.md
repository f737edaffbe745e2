# n2107. A tenant that moves while its bucket is emptied is not rebuilt

**Found by:** an independent tester, with moves under load.

**Symptom:** The manifest was deleted after a move had committed it, and before the target had read it. Although no node failed, the tenant had neither an owner nor a backup (O15, C7). Its files were kept.

**Cause:** The source had unloaded the tenant. The target used the manifest that the source had sent only if the store failed, not if it lacked the object.

**Fix:** The target rewrites that manifest, with the checks of [n1812](n1812-deletion-between-two-epochs.md). If the loss interrupts the swap itself, the source writes the new manifest, provided that it is not fenced and the target has not loaded the tenant. Neither costs anything without a loss.

**Test:** `TestBucketIsEmptiedDuringTheCommitOfAMove` in `test/lifecycle`.
