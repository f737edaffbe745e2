# n2544. A bucket copy with outdated name objects is accepted

**Found by:** an independent tester, with copies that omit one kind of object.

**Symptom:** The last copy of a bucket move skipped only `names/` and `name-holders/`, and the nodes accepted it (O13, C5). A name that had been reused and deleted since the first copy restored its former tenant. A tenant that had been undeleted served, but was not listed. One that had been created and deleted was not found by name. `verify` repaired none of these. A live tenant's missing name is refused, and an outdated one is bound again.

**Cause:** `checkTenantCopy` requires only that a live tenant's binding exists. The store binding records no version of a name.

**Fix:** None, and none was built. The copy alone cannot show the omission: a refused creation of an earlier release is also a deleted tenant that its name does not lead to, so a check by times would refuse complete copies. The store binding would have to record the revision of each name that its node has written.

**Test:** `TestCopyWithOutdatedNamesIsRefusedOrRepaired` in `internal/server/node`, which is expected to fail.
