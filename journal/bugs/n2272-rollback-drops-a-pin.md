# n2272. A rollback of a source's manifest drops the pin of its fork

**Found by.** An independent tester.

**Symptom.** After a shared fork was made, its source's owner crashed, and the store rolled back the source's manifest and witness. The next owner expired the fork's base. The fork showed `protected`, and no point of it restored (P10, B6).

**Cause.** The [version bounds](s50-rollback-within-an-ownership.md) covered revocations, retention and deletion, but no pin. Only the fork's daily verification looks for its pin.

**Fix.** A change that adds a pin raises the `loaded` bound before its witness. Pins in the hash of the settings would have left one object for each fork. The cost, counted and not timed: a serial GET and PUT in each write of new pins. An unwritable key caused [n2415](n2415-failed-fork-blocks-a-failover.md). A pin of an earlier release is covered from the source's next load.

**Test.** `TestRollbackOfManifestAndWitnessDropsNoPin`.
