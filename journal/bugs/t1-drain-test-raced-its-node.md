# t1. A drain test failed about once in a hundred runs

**Found by.** Continuous integration.

**Symptom.** `TestDrainMovesADetachedTenantWhoseManifestWasMissingAtStartup` failed 2 of 200 runs with a conflict in its own setup.

**Cause.** The test put a manifest back one copy at a time. The running owner healed the second copy from the first, as it should, so the test's write took effect and still reported a conflict.

**Fix.** The test keeps the owner from the store during that write, as does its sibling. Its assertions are unchanged. It then passed 300 of 300 runs.

**Test.** The same test.
