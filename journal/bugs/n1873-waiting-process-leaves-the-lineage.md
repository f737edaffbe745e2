# n1873. A restarted node is taken for a replaced one

**Found by.** An independent tester.

**Symptom.** Two nodes crashed. One started, waited for the other, and restarted without access to the store. The other could then not recover its log, although every copy answered (O7). Before the fix of [n1504](n1504-peer-replaced-at-the-same-url.md), it could.

**Cause.** A process saved its id only with its first epoch. The waiting one had registered, so its successor's lineage lacked the registered id.

**Fix.** A process saves its id as soon as it has accepted the store. Cost: two fsyncs at each start. It cannot do so before it registers, because a node that refuses its store must leave `data_dir` unchanged. After a crash between the two, or on a full disk, the successor's copies count once it has registered. Two remedies were rejected unbuilt. Saving first lets 16 failed starts push the registered id out of the lineage. Registering the id only once it is saved leaves a waiting process on a cloned disk under its predecessor's id, which risks the loss of n1504 to avoid a wait. No other remedy exists while the id is not on the disk: that disk then equals a clone from before the registration, whose log copies must not count.

**Test.** `TestRegisteredProcessIsInTheLineageBeforeItServes`. `TestPeerAcceptsTheSuccessorOfARegisteredProcessThatSavedNoLineage` shows the case that is still open.

**Closed.** The file `processes` is overwritten in place just before the registration, after every check that can refuse the store. It holds two ids, the new one and the one that the stored record names, so failed starts evict nothing. Cost: two fsyncs at each start. `TestSuccessorOfAProcessThatCrashesAsItRegistersContinuesIt` and `TestFailedStartsKeepTheRegisteredProcessInTheLineage`.
