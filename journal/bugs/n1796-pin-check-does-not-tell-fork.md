# n1796. A pin check did not tell a fork of its damaged snapshot

**Found by:** an independent tester, from another tester's lead.

**Symptom.** The source logged that a fork's base snapshot was missing. The fork stayed `protected` and was not repaired (P8, C11). The pin was kept, so nothing was lost.

**Cause.** The check only logged its error.

**Fix.** It sends the key to the fork's owner. Cost: a call and a verification of the fork for each check that meets damage.

**Test.** `TestForkRepairsABaseSnapshotThatThePinCheckHasFoundDamaged` in `test/lifecycle`.
