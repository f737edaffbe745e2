# a604. A repair misses the packs of a former owner

**Found by:** an independent tester.

**Symptom:** A tenant moved, and lost a new segment within `gc_grace`. Its txids were marked as lost while their packs were intact, and the former owner then deleted those (C6).

**Cause:** The repair searched only the streams whose index listed the tenant. An index drops a detached, compacted tenant after a minute, and the packs stay for an hour.

**Fix:** After a recent change of owner, the repair also reads each other stream's packs around the segment's first and last commit time, and searches the streams that have one of those txids. If the segment's start is found and a later txid is not, it searches the remaining streams too.

Rejected: keeping the tenant in the index, which grows it and changes handoff and purge; and naming the stream in the collector's damage report, which does not help when an audit finds the damage first.

**Cost:** Only the repair of a segment without another source, within about a day of a change of owner, pays: two bisections and about two minutes of packs for each stream. For a followed tenant, whose commits can arrive late, it reads each stream from the segment's time to its end. It was not timed.

**Test:** `TestSegmentIsRewrittenFromTheStreamThatItsTenantHasLeft`.
