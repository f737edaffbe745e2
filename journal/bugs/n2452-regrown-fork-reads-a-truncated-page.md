# n2452. A regrown fork needed a damaged block of truncated pages

**Found by:** an independent tester.

**Symptom:** A layer had a damaged block, and the database then shrank below its pages. A shared fork from within a later layer restored at its first txid, but failed with `object_corrupt` once it had grown. The simulation's oracle counted those txids as restorable, so it could miss the loss of their last copy (C6).

**Cause:** The fix of [s162](s162-regrowth-reads-a-truncated-page.md) skips truncated pages only if the last layer is replayed whole. Its oracle drops them at the end of every layer.

**Fix:** Layers that end at a fork point are replayed only up to its page count, and the oracle models that. No cost.

**Test:** `TestRegrownForkFromWithinALayerIsReconstructibleIfAndOnlyIfItRestores` in `internal/tools/simulation/lastcopy`.
