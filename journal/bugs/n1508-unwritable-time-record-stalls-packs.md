# n1508. One unwritable time record stalls a node's packs

**Found by:** an independent tester, as a lead.

**Symptom.** During a clock fault the store answered 503 to each write of one tenant's time record. Another tenant's commit was not backed up until that ended (L5). Nothing was lost.

**Cause.** `FlushRanges` precedes each pack, and takes that answer for an outage.

**Fix.** Open; none was attempted. A pack that precedes its range lets a timestamp select a wrong commit, as in [n653](n653-packs-precede-their-range.md), so packs would have to omit that tenant.

**Test.** `TestUnwritableTimeRecordStopsNoOtherBackup` is expected to fail.
