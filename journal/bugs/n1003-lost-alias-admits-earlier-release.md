# n1003. An earlier release joins after an emptied bucket is rebuilt

**Found by:** an independent tester, in the fix of [e206](e206-earlier-release-joins.md).

**Symptom:** After the rebuild, two nodes of `8b00272` under new ids became ready, and one owned a new tenant.

**Cause:** A node wrote its alias once per process.

**Fix:** It rewrites the alias with its record, after each loss of its stream index.

**Test:** `TestNodeRewritesItsAliasInAnEmptiedBucket` in `test/lifecycle`.
