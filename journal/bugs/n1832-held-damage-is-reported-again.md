# n1832. `verify` reported a lost segment again once it was held

**Found by.** An independent tester.

**Symptom.** `verify` reported a lost segment that a shared fork needed. After that history had expired, the next `verify` failed for the same object (C13).

**Cause.** Expiry dropped the segment's mark, so the check of held objects took the damage for new.

**Fix.** From format 3 on, expiry moves such keys to `damaged_held_keys`. The second report also used to notify the forks, which the fix of [n1833](n1833-expiry-drops-a-notification.md) now does.

**Test.** `TestVerifyDoesNotReportAMarkedSegmentAgainOnceItIsHeld`.
