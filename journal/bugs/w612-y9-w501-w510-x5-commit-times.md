# w612, y9, w501, w510, x5. Wrong and needlessly refused times of followed commits

**Found by:** an independent tester.

**Symptom:** A commit under a wrong clock was selected by an earlier time. A killed agent made a confirmed night uncertain. Beyond 1,024 periods the oldest confirmed times were refused. The status did not list uncertain periods.

**Cause:** Spooled times were never corrected. The period of a commit ignored the accepted watermark. The oldest two periods were merged, however far apart.

**Fix:** A correction of the clock widens the intervals in the spool, and is stored before the offset. No batch precedes the first reply after a start or suspension. A period starts after the watermark, and the status has `uncertain`. The two closest periods are merged. Still open: that loses the time between them; keeping every period needs an object outside the manifest.

**Cost:** A correction makes all spooled commits uncertain by its size, also those that were timed rightly.

**Test:** `TestCommitUnderAnUnconfirmedClockIsNotTimedEarly` in `test/agent`, `TestCommitAfterAKilledAgentKeepsConfirmedTimes` in `test/lifecycle`, `TestExcessPeriodsKeepTheLongestCapturedTimes` in `format/manifest`. No test suspends a machine.
