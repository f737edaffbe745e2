# e106. A late retention write overrides an acknowledged one

**Found by:** an independent tester.

**Symptom:** A write of a 1 h retention was delayed across a restart. A later request for the stored 2000 h was acknowledged, and then the delayed write landed.

**Cause:** `Committer.prepareChange` skipped a change that equalled the cached manifest, so nothing fenced the earlier incarnation's request.

**Fix:** An empty change is skipped only if `writer` is this incarnation. That costs at most one manifest write for each tenant and restart. See also [e101](e101-replaced-process-repeats-handoff.md).

**Test:** `TestLateWriteOfAReplacedProcessDoesNotOverrideAnAcknowledgedRetention` in `test/lifecycle`.
