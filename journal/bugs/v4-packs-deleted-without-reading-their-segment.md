# v4. Packs were deleted without a read of their segment

**Found by:** an independent tester.

**Symptom:** A segment that was damaged within `gc_grace` of its compaction, and that nothing read, lost its last intact copy with its packs (C6).

**Cause:** The only evidence for the deletion was the read-back of an hour earlier.

**Fix:** The collector of a live or abandoned stream reads the directories of the due packs, and then each segment that starts in them, unless the inputs of its merge are still kept. Damage is reported to the tenant's owner, and the packs stay until its repair has replaced or marked the segment.

Rejected: a timer in the owner shortly before the deletion, which proves nothing if it runs late; and a list in the writer's memory, which a restart loses. A repair [still searches](n104-packs-deleted-after-their-segment-is-lost.md) a former owner's stream only while its index lists the tenant.

**Cost:** One more GET of each pack, except on an idle node, and at most one more read of each segment. It was not timed.

**Test:** `TestPacksOutlastASegmentThatIsDamagedDuringTheirGracePeriod`.
