# t4. The checker's excuses were wider than the promises

**Found by.** A review of the tests.

**Symptom.** Any fault excused a txid that was lost with its pack. On a running cluster any `timestamp_uncertain` passed. The final audit sent no past query.

**Cause.** Each rule had been written for the faults of its first campaign.

**Fix.** Only a fault that can fence the owner or take its files excuses that loss. Only a logged fault of a clock, a pause or a suspension excuses an uncertain time. The audit requires a past query of every live tenant. A reset is still required only once in a run, since the audit cannot know a source point that must be intact. [t3](t3-pin-release-rule-switched-off.md) has the simulation's part.

**Test.** Two new histories in the judge's `invalid_test.go`, and one in `valid_test.go`.
