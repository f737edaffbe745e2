# n1852. A read that outlasted a move reported damage to the former owner

**Found by:** an independent tester.

**Symptom:** A script at a past point was running while its tenant moved, and then failed with `object_missing`. The tenant stayed `protected`, and `sync` confirmed a commit that did not restore (C11, B6).

**Cause:** The fix of [n1660](n1660-past-point-reports-to-former-tenant.md) covered only later requests. A running script, download or resolution of a point reported to the closed tenant. A report that was still unconfirmed at the move was dropped too.

**Fix:** In both cases the report is sent to the current owner. Cost: the failing read waits for that call. If the owner does not answer, the node logs a warning, and the damage is left to the next audit or read.

**Test:** `TestDamageThatADownloadMeetsDuringAMoveReachesTheNewOwner` in `test/lifecycle`. `TestDamageThatADownloadMeetsDuringAMoveReachesANewOwnerThatWasUnreachable` shows the case that is still open.
