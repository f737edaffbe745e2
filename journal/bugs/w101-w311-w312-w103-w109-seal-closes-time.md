# w101, w311, w312, w103, w109. What a seal says about later times

**Found by:** an independent tester.

**Symptom:** A timestamp after a crash changed its answer when the delayed write of a switch arrived (w101). A retired bucket, and a mirror after an aborted move, answered every later time with old data (w311, w312). Recent seconds of a dormant tenant were refused after its manifest was rewritten or copied (w103, w109).

**Cause:** A reader took any seal as proof that nobody had committed since. It took the `Last-Modified` of a dormant manifest for the time of its dormancy.

**Fix:** A seal closes later times, and gives `sealed`, only if the tenant is attached in it or deleted, and the cluster record is `active`, `frozen` or absent. Only a detached tenant can have a switch in flight, and a promotion retires its source before it activates its target. A dormant tenant's time is closed by the reader's and the store's clocks alone: a claiming node whose clock is behind the store's records an uncertain range.

Rejected: dating a switch at its commit, which the writer cannot know; and storing the store's lead in a dormant manifest, which needs a new field and would not help existing tenants.

**Cost:** Two GETs for a restore of a sealed or dormant tenant. Times after the crash of an owner whose tenant was detached give `not_backed_up` until a node loads it.

**Test:** `test/lifecycle/timestamps_seal_test.go`.
