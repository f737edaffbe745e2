# e612. Recovery deletes an acknowledged fork whose name was lost

**Found by:** an independent tester.

**Symptom:** A fork's owner crashed just after the reply, and both copies of the binding were lost. The name was created again, and recovery deleted the fork.

**Cause:** A create or fork answered before it wrote the name's holder and cleared `pending_name`. Recovery takes a tenant with a pending, taken name for an interrupted creation.

**Fix:** Every creation does both before its reply, and answers `outcome_unknown` if either fails. That adds one manifest change, beside the holder's write, to each create and fork. Keeping such a fork as a displaced tenant instead would save that, but every interrupted fork that a client repeated would then stay for good.

With the holder always present, it also shows a binding whose copies the store has rolled back: a holder that merely lags is recorded as a former tenant, so one that is neither bound nor former is the newest. That costs a parallel GET where a name is bound or resolved, but not in routes or listings.

**Test:** `TestForkIsAcknowledgedOnlyOnceItsNameIsRecorded`, `TestCreationWithoutItsHolderHasAnUnknownOutcome` and `TestNameRolledBackToItsFormerTenantStillMeansTheNewest` in `test/lifecycle`. Two older tests relied on the early reply to leave a name pending; they now write that manifest themselves.
