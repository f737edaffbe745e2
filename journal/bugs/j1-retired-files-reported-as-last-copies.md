# j1. Retired files were removed as the last copy of a point

**Found by:** the simulation

**Symptom.** Seeds 300847 and 305389 of `ad6a748` reported `last_copy_database`.

**Cause.** Both reports are false. In each, a byte of a layer was flipped, and a shared fork's former owner deleted its files after reading their pages from the store. The oracle required every block of a layer, and no page needed the flipped one. In 300847 a fork of that point restored exactly before and after the removal. In 305389 the new owner uploaded a snapshot of txid 70 from the store 2 s after it. With the oracle's exact rule for layers added to that commit, both seeds pass. Their schedules shift by a quarter of a second, and still remove the same tenant's files.

The real causes in earlier seeds were [e617](e617-expired-files-of-a-pinned-txid.md) and [e618](e618-proof-through-an-unpinned-ancestor.md), and two more. The collector did not wait for the hydration of a small fork's owner. And files that had replayed their log for a lost claim became a standby, whose checkpoint overwrote an overtaken state.

**Fix.** The collector waits for the owner of every fork. Files become a standby only if their checkpoint is the head.

**Test.** `internal/control/localcopy/role_test.go`. `TestSharedForkThatMovesOverUndetectedDamageKeepsItsRows` in `test/lifecycle` has the two seeds' case with damage that a page needs, and `lastcopy/layer_paths_test.go` the oracle's rule.
