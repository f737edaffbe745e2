# v48, v50, v53, v58, v61. Refusals and leftovers that remain

**Found by:** a review of the known issues. All five are **open**, and have tests that are expected to fail. No fix was built.

| Id | Symptom | What a fix needs | Test |
|-|-|-|-|
| v48 | In format 4, one unwritable time record holds a node's packs. | A node of 0.4 reads ranges only from that record, so the pack would have to omit the tenant. | `TestUnwritableTimeRecordOfOneTenantDelaysNoPack` |
| v50 | Timestamps after a crash without a surviving replica are refused for good. | Evidence that the machine was not paused before its last commits. Within one boot, a boot anchor that precedes them and still agrees with the store would give it. | `TestCrashOfASingleNodeWithAnUnpublishedCommitLeavesItsDowntimeExact` |
| v53 | Ownership markers grow with each move, and an expired tenant leaves four objects. | Other [evidence against a rollback](../deletion-by-proof.md#an-expired-tenant). | `TestMovesOfATenantLeaveABoundedNumberOfRecords` |
| v58 | Some old damage holds the position. | The txids of a pack or an ancestor's object, which its key does not give. | `TestObjectOfAnAncestorIsHistoryOnceTheLatestPointHasItsOwnSnapshot` |
| v61 | `doctor` passes while txids are lost. | A way to accept a loss: it lasts until it expires, and the runbook ends a repair with a passing `doctor`. | `TestDoctorFailsWhileATenantHasUnrestorableTxids` |
