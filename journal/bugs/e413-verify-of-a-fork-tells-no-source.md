# e413. A fork's `verify` names its source's object, and the source is not told

**Found by:** an independent tester.

**Symptom:** `verify` repaired a shared fork. Its source and the other forks stayed `protected` without a usable backup.

**Cause:** A verification, and the copy of a fork's base, handled an ancestor's key like one of their own.

**Fix:** Both send such keys to the ancestor; see [e403](e403-position-advances-after-damage.md).

**Test:** `TestSourceIsRepairedAfterOnlyItsForkHasMetTheDamage`.
