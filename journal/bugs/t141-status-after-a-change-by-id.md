# t141. `set-retention id:ID` reports an unknown outcome

**Found by:** a tester, with `dormant_after=1s`.

**Symptom:** For a deleted tenant whose name was reused, a successful change gave `outcome_unknown` if the tenant became dormant before the reply.

**Cause:** The second read of the status required the name to refer to the tenant, also for a call by id.

**Fix:** A call by id only confirms the ownership, as its admission does. No cost.

**Test:** `TestStatusAfterAChangeByIDDoesNotNeedTheName` in `internal/server/admin`.
