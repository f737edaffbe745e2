# n907. A fork confirmed commits after its source had named a damaged held object

**Found by:** an independent tester

**Symptom.** The source's `verify` reported a lost held chunk. Its fork stayed protected, and `sync` confirmed a commit that did not restore, until the fork's hydration reached that chunk (C11, B6).

**Cause.** The notification only ended the sharing. It named no object, and so did not hold the position as in [e403](e403-position-advances-after-damage.md).

**Fix.** A notified fork stores pending damage before it answers, under the key of its source's manifest. Sending the damaged keys with each notification was rejected: notifications repeat hourly, and each would start a scrub of both tenants. Permanent forks without a snapshot, which were never told, are now informed like shared ones. Cost: a notified fork is unprotected, and `sync` waits, until it has restored its base or is repaired.

**Test.** `TestForkIsUnprotectedOnceItsSourceHasRecordedTheLossOfItsBase` in `test/lifecycle`.
