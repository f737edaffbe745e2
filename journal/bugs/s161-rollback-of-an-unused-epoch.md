# s161: A node refused its store after the rollback of an epoch that it had not used

**Found by:** simulation seeds 623144 at `35e0833` and 624997 at `2ef77d7`.

**Symptom:** A node crashed between opening an epoch and storing its first pack, and the store rolled both copies of its index back. Its tenants failed over and lost nothing. The node then exited at every start with `the store is an outdated copy`. Putting the index back made it wait for `accept-loss` (O7).

**Cause:** The data directory required the new epoch from its opening on. Only a pack shows an epoch to the other nodes, so they had abandoned the stream at the previous one and discarded their empty log copies.

**Fix:** The binding records that the epoch awaits its first pack, and is saved again before the first request. While it says so, the node accepts a stream that was abandoned at the previous epoch. Saving the binding only after that pack was rejected unbuilt, since tenants load before it. Cost: two fsyncs, which followed a start within a second, now precede its first request. Without that earlier save, which shifts their schedules, both seeds meet the same rollback and pass.

**Test:** `TestFailedOverNodeStartsAfterARollbackOnlyIfItsLastEpochHadNoPack` in `test/lifecycle`.
