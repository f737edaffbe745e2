# n2354. A fence during a move drops the manifest from memory

**Found by:** an independent tester, with moves under load, as a way around the fix of n2107.

**Symptom:** The source of a move was paused for 2.4 s while it wrote the manifest, and the store lost that manifest. The tenant then had neither an owner nor a backup (C7, O15). Its files were kept.

**Cause:** The fence failed the move, which unloaded the tenant before the next epoch collected the manifests.

**Fix:** A step of a move that fails keeps the manifest for the next load. It is rewritten with the checks of [n1812](n1812-deletion-between-two-epochs.md), so only if no node has had a later ownership. The cost is that manifest's memory.

**Test:** `TestBucketIsEmptiedWhileTheSourceOfAMoveIsFenced` in `test/lifecycle`.
