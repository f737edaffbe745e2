# n107. A restore stopped at collected packs after an index rollback

**Found by:** an independent tester

**Symptom.** `bilberry restore` exited 0 with a txid below the published position.

**Cause.** A reader took a long run of absent slots for the end of the stream.

**Fix.** It lists the packs if [some above the mark may be collected](n604-restore-stops-after-a-kept-pack.md), and fails with the first missing pack. See [e624](e624-index-rolled-back-past-collected-packs.md).

**Test.** `TestReaderOfARolledBackIndexDoesNotStopAtCollectedPacks` in `internal/log/stream`.
