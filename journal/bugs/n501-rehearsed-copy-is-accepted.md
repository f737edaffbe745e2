# n501. A copy on which a rehearsal has run is accepted

**Found by:** an independent tester.

**Symptom:** The original nodes started on such a copy and served the rehearsal's rows instead of their own. If the copy was repeated without deleting objects, the tenant failed with `object_missing`.

**Cause:** The check asked only whether the store had reached the data directory's epochs and marks. A rehearsal raises them too.

**Fix:** At a new `store_url` a node's stream must end where the node left it: a later epoch in the index, or a later pack in a listing, is a refusal. A rehearsal under other node ids leaves nodes that never [agree to the move](n503-finished-copy-overwrites-commits.md). At any URL, the node's last epoch must have its writer id or, if the index has moved on, the seal of its clean stop.

The cost: one listing of the node's streams at a new URL. An old disk that returns together with a change of `store_url` is refused, and must be emptied.

At an unchanged URL, a later epoch alone is no refusal. It is exactly what the documented rebuild on empty disks leaves, after which an old disk must catch up.

**Test:** `TestDataDirectoryRefusesACopyOnWhichARehearsalHasRun` in `internal/server/node`.
