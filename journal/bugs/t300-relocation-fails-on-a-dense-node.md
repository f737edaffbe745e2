# t300. A dense node cannot reclaim its log

**Found by:** the [hour-long run](../hour-long-run.md).

**Symptom:** A node with 2,700 tenants logged `reclaiming log space failed and is retried` 60 times in four minutes, with `part 0 has been released`. Each attempt had copied part of about 100 MB. Nothing was lost, but the log kept its released records, and a purge's rotation failed in the same way.

**Cause:** A relocation selects every tenant's retained records and then copies them. It failed if any one tenant was compacted, moved or became dormant before its turn.

**Fix:** Each range is narrowed to what is still retained when its copy begins, which gives the same log as a later selection. A release during that one tenant's copy still repeats the relocation. Skipping those records too would put unfinished transactions into a relocated log.

**Test:** `TestRelocationSkipsRecordsThatAreReleasedAfterTheirSelection` in `internal/log/nodelog`.
