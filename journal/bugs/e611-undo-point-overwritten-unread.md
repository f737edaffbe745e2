# e611. An in-place restore overwrote the last copy of its undo point

**Found by:** an independent tester

**Symptom.** The backup had undetected damage. A restore was acknowledged, and the owner's machine was lost during the upload of the undo snapshot. `undo_txid` gave `object_corrupt`.

**Cause.** Only a local view kept the replaced state. Two tests had been made to wait for its upload.

**Fix.** `tenant/undo_proof.go` restores a recent state from the store while writers go on, and repairs the backup if that fails. Under the write lock it compacts the later commits into segments that it reads back. A shared fork reads only the pages that it has changed, and now also those that the restore replaces. The view stays for damage that follows the proof, and a standby keeps one too. The two tests and the simulation no longer wait.

Cost: an in-place restore again takes as long as reading the whole database, as in the previous release. On a machine at a load of 60 to 120, the median was 1.2 s at 10 MB and 2.1 s at 1 GB; larger sizes were not measured. It needs no disk space for that, and writers still wait only for the last step. Reading only the replaced pages was rejected: `undo_txid` would fail after damage to any other page.

**Test.** `TestUndoPointOutlastsEarlierDamageAndTheLossOfTheOwnersDisk`, `TestResetKeepsTheLastCopyOfAPageOfTheSource`, `TestInPlaceRestoreOverUndetectedDamageCanBeUndone` and `TestInPlaceRestorePreservesACommitThatFollowsItsReads` in `test/lifecycle`. The tests of the view now damage the backup after the restore. One test required that the replaced snapshot is not read; it now requires that no copy of it is written.
