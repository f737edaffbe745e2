# n702. A replaced replica process sealed a log from its outdated copy

**Found by:** an independent tester

**Symptom.** A replica was paused and started again at another address. The owner, cut off from the store, committed with the new process alone, and crashed. The old process resumed and sealed the log without those commits (P6, O7).

**Cause.** A quorum counts copies by node id. The old process's copy was still verified, and no proof of the new one's offset had left the owner.

**Fix.** Unless the owner's verified copy answers, a recovery reads the record of each counted node after the fences, and fails if the answer came from another address. That adds one round of store reads to a failover. Two live processes with one `node_id` and one `advertise_url` are still not told apart.

**Test.** `TestReplacedMemberDoesNotSealWithItsOutdatedCopy`, `TestMessagesOfAReplacedProcessAreRejected`.
