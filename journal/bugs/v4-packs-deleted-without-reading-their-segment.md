# v4. Packs were deleted without a read of their segment

**Found by:** an independent tester.

**Symptom:** A segment that was damaged within `gc_grace` of its compaction, and that nothing read, lost its last intact copy with its packs (C6).

**Cause:** The only evidence for the deletion was the read-back of an hour earlier.

**Fix:** The collector of a live or abandoned stream reads each segment that starts in the due packs, unless the inputs of its merge are still kept. A writer remembers the compactions of its epoch; for other packs the collector reads their directories. Damage is reported to the tenant's owner, and the packs stay until its repair has replaced or marked the segment.

Rejected: a timer in the owner shortly before the deletion, which proves nothing if it runs late; and reading every pack, which took a light tenant's requests above the limit of `TestLightTenantsCostLittleAndKeepABoundedTail`.

**Cost:** At most one more read of each segment, and one GET of each pack that outlasts its epoch. It was not timed.

**Test:** `TestPacksOutlastASegmentThatIsDamagedDuringTheirGracePeriod`.
