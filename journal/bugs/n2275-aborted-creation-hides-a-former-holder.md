# n2275. An aborted creation hides the real former holder of its name

**Found by.** An independent tester.

**Symptom.** Under the second release, a crash interrupted a creation, its repetition succeeded, and the name was later reused. After the upgrade, the aborted creation was listed and the real holder, which had no commit, was not (C5).

**Cause.** The fix of [n1871](n1871-interrupted-creation-is-a-former-holder.md) took any record of a concurrent tenant as proof. Neither tenant had one, so the first to be loaded inferred its record, which excluded the other.

**Fix.** A marker precedes a record that is inferred from times alone, and such a record excludes no tenant. The cost: one PUT and one object for each. A record that an earlier release has inferred has no marker, but that release records the real holder too.

**Test.** `TestInferredRecordOfAnAbortedCreationHidesNoFormerHolder`.
