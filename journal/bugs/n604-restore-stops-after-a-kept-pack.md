# n604. A restore stopped at collected packs that followed a kept one

**Found by:** an independent tester

**Symptom.** After a rollback of the stream index, `bilberry restore` exited 0 with txid 46, although 51 was published (B6, B7).

**Cause.** The fix of [n107](n107-restore-stops-at-collected-packs.md) listed the packs only if the one at the mark was absent. Packs are not collected in order: that one had a neighbour's uncompacted commit.

**Fix.** Before a collector deletes packs that follow a kept one, it stores its index's mark in the stream's `collected` object, which earlier releases ignore. A reader also lists if that mark exceeds its index's. Listing on every read was tried first, but a restore is meant to need only GETs. Cost: one more concurrent GET for each read of an open stream, and up to one PUT for each collection pass.

**Test.** `TestReaderOfARolledBackIndexDoesNotStopAfterAnUncollectedPack` in `internal/log/stream`.
