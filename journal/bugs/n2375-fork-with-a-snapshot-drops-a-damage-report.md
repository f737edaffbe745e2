# n2375. A fork with a later snapshot dropped its source's damage report

**Found by.** An independent tester, as a way around the fix of n2156.

**Symptom.** A fork had taken a snapshot and was still copying its base when its source met a lost chunk. Its own shared fork stayed `protected`, and `sync` confirmed a commit that did not restore (C11, B6).

**Cause.** A fork confirms an ancestor's damage, and so informs its forks, only if its latest point needs that ancestor.

**Fix.** It forwards the report to each fork whose txid precedes its snapshots, and the sender waits for those calls. Its own points before the snapshot stayed listed, which is [s213](s213-fork-with-a-later-snapshot-lists-damaged-points.md).

**Test.** `TestForkWithALaterSnapshotForwardsTheDamageReportOfItsSource` in `test/lifecycle`.
