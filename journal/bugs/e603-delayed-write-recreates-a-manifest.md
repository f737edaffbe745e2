# e603. A delayed write recreates an old manifest, and the owner obeys it

**Found by:** an independent tester, on MinIO.

**Symptom:** Both copies were lost, and MinIO accepted a dead owner's delayed `If-Match` PUT. The running owner gave the tenant up, and it was claimed again without its newest commits.

**Cause:** Only a lower revision counted as a rollback. The delayed write had the revision of the claim.

**Fix:** The owner compares `manifest.Version`, in which the ownership epoch comes first, and rewrites its manifest above both revisions. If it is down, the [witness](e602-manifest-rolled-back-across-a-move.md) does the same.

**Test:** `TestRunningOwnerRewritesAManifestOfAFormerOwnerAtAnyRevision` in `test/lifecycle`.
