# e609. A damaged time record reads as absent

**Found by:** an independent tester.

**Symptom:** With one copy of a time record truncated and the other lost, an uncertain timestamp selected a later commit, and `verify` found nothing.

**Cause:** That state is also an interrupted creation of a register, and most tenants have no record.

**Fix:** A third copy under another prefix, the witness, is written after the register. A reader takes the ranges of both, which also undoes a rollback. Audits and `verify` rewrite a damaged record, and give the records of earlier releases their witness. A note in the manifest was not used, because a former owner or a sealer cannot write one.

The cost: one more parallel GET for each timestamp, three GETs for each audit, and one PUT for each change of a record. The loss of all three objects between two audits is not noticed.

**Test:** `TestDestroyedTimeRecordStillRefusesItsTimestamps`. `TestLossOfATimeRecordAndItsWitnessSelectsNoOtherCommit` is expected to fail.
