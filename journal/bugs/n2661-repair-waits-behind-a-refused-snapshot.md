# n2661. A repair waits behind an older snapshot whose uploads are refused

**Status:** Fixed.

**Found by:** an independent tester, from a lead of [s213](s213-fork-with-a-later-snapshot-lists-damaged-points.md).

**Symptom:** The store refused the uploads of one pending snapshot, and lost a segment. The tenant stayed unprotected and `sync` timed out after 60 s, although the store would have accepted the repair's snapshot (P8). It recovered once the older upload was accepted. Since s213, this also affects a fork that has a later snapshot and still copies its base; before, that fork stalled in one of six runs.

**Cause:** A tenant uploads one snapshot at a time. The job prefers a repair's snapshot only when it starts, and an upload retries without limit unless another job waits for its slot.

**Failed attempt:** Cancelling the running upload when a repair starts ended the wait, but lost the fork's base: its scratch file was the last copy. For other tenants it would also delay a healthy upload that may be about to cover the damage.

**Fix:** An upload whose writes keep failing yields to a repair's snapshot, by the rule with which it already yields its queue slot (failing for 2 s, and for longer than it ran before). A healthy upload is never interrupted. The restored base of a fork now stays on disk when its upload is interrupted for any reason, also across a restart, and the next attempt uploads that file. It goes once the base is no longer pending. Cost: one copy of the base on disk while the store refuses it, as before during the retries.

**Test:** `TestRepairDoesNotWaitBehindARefusedSnapshot` in `test/lifecycle`. `TestCopyOfAForksBaseYieldsToARepairAndKeepsItsFile` in `internal/backup` loses the base if the file is removed.
