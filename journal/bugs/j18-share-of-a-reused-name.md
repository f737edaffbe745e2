# j18. Forks of a deleted source count against a later tenant of its name

**Found by:** reading.

**Symptom:** The requests of such a fork used up the slots of another customer's tenant.

**Cause:** A token named its share only by name.

**Fix:** A token also has the share's id, in a claim that an earlier release ignores. A fork's token from an earlier release has none, so those tokens form a scope of their own beside their source's.

**Test:** `TestForkCountsAgainstItsSourceAndNotAgainstALaterTenantOfThatName` in `internal/server/gateway`.
