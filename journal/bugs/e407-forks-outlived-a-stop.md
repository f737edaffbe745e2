# e407. Forks outlived `expires_at` after a long stop

**Found by:** an independent tester

**Symptom.** After a node was down for 17 minutes, a new fork with `expires_in=5s` accepted writes for over two minutes.

**Cause.** Downtime counted as a jump of the clock, and the deletion compared that lagging clock with a time of the ordinary one.

**Fix.** A fork is deleted once its owner has seen it for its whole lifetime on the monotonic clock, or once `FindLifetimeCutoff` has passed its creation. That counts downtime as elapsed, because the deletion can be undone. Cost: if every clock, the store's included, is stepped forward while the owner is down, the fork is deleted early. Its backup keeps its full retention.

**Test.** `TestForksAreDeletedOnTimeAfterALongStop` in `test/lifecycle`.
