# s213. A fork with a later snapshot lists points that its source's damage affects

**Found by:** an independent tester, as a lead of [n2375](n2375-fork-with-a-snapshot-drops-a-damage-report.md); a developer reproduced it.

**Symptom:** A fork had taken a snapshot and was still copying its base when its source met a lost segment. It stayed `protected` and listed its base as restorable, whose restore failed (C11).

**Cause:** A fork confirmed an ancestor's damage only if its latest point needed that ancestor.

**Fix:** It does so if its oldest retained point needs it. After a repair the former rule applies, since those points are no longer listed, and each further report would repeat the repair. The cost: as for any damage, the fork's position holds and `sync` waits until its verification and repair end, although its latest point is intact. In a run where the store kept refusing the copy of the base, the fork was still unprotected after an hour; it recovers once that upload is accepted ([n2661](n2661-repair-waits-behind-a-refused-snapshot.md)).

**Test:** `TestForkWithALaterSnapshotOmitsThePointsThatNeedItsDamagedSource` in `test/lifecycle`.
