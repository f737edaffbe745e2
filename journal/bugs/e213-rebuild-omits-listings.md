# e213. The rebuild of an emptied bucket omits deleted names and fork entries

**Found by:** an independent tester.

**Symptom:** After the rebuild, a deleted tenant was in no listing and could not be restored by name. A live fork was missing from its source's listing.

**Cause:** The audit bound only the names of live tenants, and fork entries were written only at a load.

**Fix:** Each audit repairs both. A deleted tenant takes its name unless a live or newer tenant has it, and is otherwise recorded as a former one. A refused creation must get neither, so the repair needs evidence that the tenant has held the name: the owner's memory, the holder, or a later successor. That adds one HEAD to a fork's audit, and a HEAD and three GETs to a deleted tenant's.

**Test:** `TestRebuildOfAnEmptiedBucketRestoresEveryListing` in `test/lifecycle`.
