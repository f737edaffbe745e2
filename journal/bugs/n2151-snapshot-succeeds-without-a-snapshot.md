# n2151. `snapshot` succeeded without a snapshot

**Found by.** An independent tester.

**Symptom.** A shared fork's source had lost a snapshot chunk, and no read had met the damage. `tenant snapshot` on the fork exited 0, although no generation had a snapshot and no point restored (B13).

**Cause.** A pending snapshot without a source is cancelled. That ends the background job without an error, and the request took it for success.

**Fix.** The request fails with the damage that cancelled its snapshot. Jobs and `verify` are unchanged.

**Test.** `TestForkWithALostBaseFailsItsSnapshotAndIsNotHydratedAfterAMove` in `test/lifecycle`.
