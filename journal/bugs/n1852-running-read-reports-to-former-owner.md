# n1852. A read that outlasted a move reported damage to the former owner

**Found by:** an independent tester.

**Symptom:** A script at a past point was running while its tenant moved, and then failed with `object_missing`. The tenant stayed `protected`, and `sync` confirmed a commit that did not restore (C11, B6).

**Cause:** The fix of [n1660](n1660-past-point-reports-to-former-tenant.md) covered only later requests. A running script, download or resolution of a point reported to the closed tenant. A report that was still unconfirmed at the move was dropped too.

**Fix:** In both cases the report is sent to the current owner. Cost: the failing read waits for that call. The first version sent it once, and a second reader showed the same symptom with an unreachable owner. The node now repeats it until its own epoch ends. After that, the damage is left to the next check or read, like any that no node has met.

**Test:** `TestDamageThatADownloadMeetsDuringAMoveReachesTheNewOwner` and `TestDamageThatADownloadMeetsDuringAMoveReachesANewOwnerThatWasUnreachable` in `test/lifecycle`.
