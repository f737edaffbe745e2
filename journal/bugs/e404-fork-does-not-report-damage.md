# e404. Damage that a shared fork has met is never reported

**Found by:** an independent tester.

**Symptom:** A statement on a shared fork failed with `object_corrupt`. The fork then recorded a successful verification, and both tenants stayed `protected`.

**Cause:** Only hydration told the source. The fork's own scrub read only the pages that the fork had changed.

**Fix:** See [e403](e403-position-advances-after-damage.md). A failed reset or fork creation reports its keys too.

**Test:** `TestSourceIsRepairedAfterOnlyItsForkHasMetTheDamage` and `TestForksAreUnprotectedWhileTheirSourceHasPendingDamage`.
