# n907. A fork confirmed commits after its source had named a damaged held object

**Found by:** an independent tester

**Symptom.** The source's `verify` reported a lost held chunk. Its fork stayed protected, and `sync` confirmed a commit that did not restore, until the fork's hydration reached that chunk (C11, B6).

**Cause.** The notification only ended the sharing. It named no object, and so did not hold the position as in [e403](e403-position-advances-after-damage.md).

**Fix.** Open.
