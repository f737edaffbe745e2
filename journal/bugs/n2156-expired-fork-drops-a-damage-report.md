# n2156. An expired fork dropped the damage report of its source

**Found by.** An independent tester, as a way around the fix of [n1402](n1402-fork-of-a-repaired-fork-stays-protected.md).

**Symptom.** A source met a lost snapshot chunk. Its fork had been deleted and had expired. That fork's own shared fork stayed `protected` during the source's repair, and `sync` confirmed a commit that did not restore (C11, B6).

**Cause.** A fork informs its forks once it has confirmed the damage to its own history. An expired base is not part of that history.

**Fix.** A tenant that holds an expired fork base sends each report of another tenant's objects to the forks that read it. The sender waits for those calls, and repeats its report if one fails.

**Test.** `TestExpiredForkForwardsTheDamageReportOfItsSource` in `test/lifecycle`.
