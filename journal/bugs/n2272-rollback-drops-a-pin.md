# n2272. A rollback of a source's manifest drops the pin of its fork

**Found by.** An independent tester.

**Symptom.** After a shared fork was made, its source's owner crashed, and the store rolled back the source's manifest and witness. The next owner expired the fork's base. The fork showed `protected`, and no point of it restored (P10, B6).

**Cause.** The [version bounds](s50-rollback-within-an-ownership.md) covered revocations, retention and deletion, but no pin. Only the fork's daily verification looks for its pin.

**Fix.** Open.
