# e619. An uncertain timestamp's candidates omit the right txid

**Found by:** an independent tester.

**Symptom:** With node clocks ahead and uploads stalled, a refusal named txids 6 to 8, and the right one was 9.

**Cause** and **Fix:** those of [e607](e607-unpublished-commit-is-omitted.md).

**Test:** `TestUnpublishedCommitIsACandidateWhileTheClocksAreAhead/busy_tenant`.
