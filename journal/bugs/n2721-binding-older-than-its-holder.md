# n2721. A binding that is older than its holder hides a deleted tenant from listings

**Found by:** an independent tester, in the fix of [n2544](n2544-copy-with-outdated-names.md). It also occurs without that fix.

**Symptom:** The last copy of a bucket move skipped `names/`, but not `name-holders/`. For a name that had been reused and deleted since the first copy, `?include_deleted=true` listed the former tenant as the newest, and omitted the newest (O13, C5). The tenant's status was right. After a request for the name, the listing omitted the former tenant instead.

**Cause:** The repair resolves the name through the holder, finds its own tenant, and leaves the binding. A listing reads only the binding.

**Fix:** The repair calls `UndoNameRollback` first. Cost: a few reads for each deleted tenant at the first start on a copy.

**Test:** `TestCopyWithABindingOlderThanItsHolderListsTheNewestTenant` in `internal/server/node`.
