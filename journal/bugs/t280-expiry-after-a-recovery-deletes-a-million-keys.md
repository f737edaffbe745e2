# t280. After a recovery, each purge or expiry deletes a million keys

**Found by:** an independent tester.

**Symptom:** After `cluster recover`, a purge had not ended after 4 minutes on a versioned MinIO bucket.

**Cause:** The end of a tenant deleted the ownership marker of every epoch by its key, and a recovery skips 1,000,000 epochs. The test purged only a tenant that was a tombstone before the recovery.

**Fix:** The last 64 markers are named, and earlier ones are listed. Such a purge takes 0.2 to 0.5 s.

**Test:** `TestExpiryNamesNoMarkerForTheEpochsThatARecoveryHasSkipped`, and the end of `TestPurgeAfterAMoveAndAFailoverLeavesNoMarkerOnAnyDiskOrInEitherBucket`.
