# s233. A test verifies a tenant before its owner has rewritten the manifest

**Found by:** CI, in a failure of `TestNewestManifestEndsTheAcceptedLossOfARollback`, the test of [n2662](../../README.md#known-issues).

**Symptom:** In about one run of four, `verify` gave `unavailable`, so the test never reached its check.

**Cause:** The test's setup was wrong. It puts back a manifest that names a stopped node, and called `verify` at once. A node that had read that manifest sent the call there.

**Fix:** The test repeats `verify` while it gives `unavailable`. Its check is unchanged.

**Test:** The same test, which then passed 192 of 192 runs.
