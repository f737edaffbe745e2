# t62. Overlapping switches stop the deletion of expired history

**Found by:** an independent tester, from a reading of `PlanExpiry`.

**Symptom:** A tenant [switched](../rewind-switch.md) every minute to the state that the previous switch had replaced. After three retention periods its oldest generation was still that of txid 0. Points expired on time, and nothing was lost.

**Cause:** No generation between a switch's target and its txid may become the oldest. If those ranges overlap, every generation is in one, up to the last switch.

**Open.** A fix must let a switch outlive its target once the switch itself is past retention. Expiry would have to read that switch's snapshot first, as it reads the oldest one ([j2](j2-expiry-kept-an-unread-snapshot.md)). Plans, lost ranges and `cluster recover` would have to accept a target that is gone.

**Test:** `TestHistoryExpiresWhileEachSwitchGoesBackBeyondThePreviousOne` is expected to fail, and checks that deletion resumes.
