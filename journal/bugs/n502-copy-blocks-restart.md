# n502. A node on another store blocks the restart of the original's nodes

**Found by:** an independent tester. The fix of [j14](j14-recent-copy-is-accepted.md) caused it.

**Symptom:** A rehearsal, a replaced disk with a mistyped `store_url`, or a node that was pointed at a copy answered at a peer's address. No node of the original became ready after a restart.

**Cause:** A starting node waited for any process on another store that had a former peer's id and address.

**Fix:** The data directory keeps the location ids under which it has worked at its present `store_url`, and a handshake carries them. A process that knows none of them began on an empty disk or has changed its URL, so it says nothing about the caller's store and is ignored. The ids admit nobody. The cost is up to 33 ids in `store-binding` and in a handshake.

If both sides have their own disks and an unchanged URL, nothing shows which one is redirected, so the starting node still waits.

**Test:** `TestRehearsalAtTheAddressOfAPeerDoesNotBlockARestart` and `TestNodeWithAWrongStoreURLDoesNotBlockTheOthers` in `internal/server/node`.
