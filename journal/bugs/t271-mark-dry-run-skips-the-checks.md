# t271. The dry run of a fleet mark skips the owner's checks

**Found by:** a review.

**Symptom:** `fleet mark --dry-run` planned marks that the call then refused: during an upgrade, or beyond 100 marks.

**Cause:** The dry run only resolved the point and listed the marks.

**Fix:** `POST /marks` has `dry_run`, which adds the mark to a copy of the manifest.

**Test:** `TestFleetMarkDryRunIsRefusedLikeTheCall` in `test/cli`, and `TestClusterUpgradesNodeByNodeUnderLoad` in `test/compatibility`.
