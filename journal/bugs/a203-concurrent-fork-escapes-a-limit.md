# a203. A fork escapes a limit that is set during its creation

**Found by.** An independent tester.

**Symptom.** A fork accepted writes for about 2 s after both its creation and `block_writes` on its source had returned.

**Cause.** The fork had copied the limits before the change, the change found no fork to ask, and the fork caught up only in the background.

**Fix.** Before its reply, an owner token's fork reads its source's limits from the owner's memory, and inherits them at once if they differ. If that owner does not answer within 2 s, the background call remains.

**Cost.** One peer call for each such fork, and no store request.

**Test.** `TestForkThatIsBeingCreatedGetsAConcurrentLimit`, which no longer waits.
