# x2, w313. The mirror's lag is too low after a restart, and endless after a loss

**Found by:** an independent tester.

**Symptom:** A restarted process that could not write reported 2 s instead of 183 s (x2). After the original was emptied, a dormant tenant never expired in the mirror, and the lag grew without end (w313).

**Cause:** The lag counted from the start of the process. Only a manifest of the source could expire a tenant, or end its lag.

**Fix:** Until its first round succeeds, a stream counts from the last write of an index in the target. A tenant without a manifest in the source has its own alert, and adds no lag. If it is deleted, the mirror expires it once both its own clock and the target's have passed the retention.

**Cost:** None. Such a tenant cannot be purged before it expires, and one with a mark or a dependent fork stays. A stopped process still reports nothing.

**Tests:** `TestLagIncludesTheTimeBeforeTheStartOfTheProcess`, `TestDeletedTenantThatTheOriginalHasLostExpiresInTheMirror`.
