# n107. A restore stopped at collected packs after an index rollback

**Found by:** an independent tester

**Symptom.** `bilberry restore` exited 0 with a txid below the published position.

**Cause.** A reader took a long run of absent slots for the end of the stream.

**Fix.** It lists the packs if the one at the index's mark is absent, and fails with the first missing pack. See [e624](e624-index-rolled-back-past-collected-packs.md).

**Test.** `TestReaderOfARolledBackIndexDoesNotStopAtCollectedPacks` in `internal/log/stream`.
