# n702. A replaced replica process sealed a log from its outdated copy

**Found by:** an independent tester

**Symptom.** A replica was paused and started again on another disk. The owner, cut off from the store, committed with the new process alone, and crashed. The old process resumed and sealed the log without those commits (P6, O7).

**Cause.** A quorum counts copies by node id. The old process's copy was still verified, and no proof of the new one's offset had left the owner.

**Fix.** Unless the owner's verified copy answers, a recovery reads the record of each counted node after the fences, and fails if the answer came from another address. A process also compares its own `process_id` (format 3), since the replacement may have the same `advertise_url`; that of a peer is not compared. A failover takes one more round of store reads, and a start one more record write.

**Test.** `TestReplacedMemberDoesNotSealWithItsOutdatedCopy`, `TestMessagesOfAReplacedProcessAreRejected`, `TestProcessDetectsItsReplacementAtTheSameAddress`.
