# n104. Intact packs are deleted after `verify` has listed their txids as lost

**Found by:** an independent tester.

**Symptom:** A new segment was lost. `verify` listed its txids as lost while their packs were intact, and the collector then deleted those.

**Cause:** Compaction drops the pieces from the stream index at once. No repair read the packs during their `gc_grace`.

**Fix:** A repair finds the segment's pieces in the directories of the packs that the index still lists, by bisection on their closed times. It skips the slots after a seal. After a recent change of owner it also [searches the other streams](a604-repair-misses-the-packs-of-a-former-owner.md). A node deletes no pack of its own stream while one of its tenants has [pending damage](e403-position-advances-after-damage.md). The cost is a read of each pack in the time range of a segment that has no other source.

Damage that nothing has met is found by [a read before the deletion](v4-packs-deleted-without-reading-their-segment.md).

**Test:** `internal/backup/compacted_packs_test.go`. Tests that need a segment to stay lost now delete its packs too.
