# n2155. A fork that stopped sharing refused every write on its node

**Found by.** An independent tester.

**Symptom.** A shared fork of 400 MB ran on a node with a 150 MB disk. After `tenant snapshot`, or damage to its source, every write of a small tenant failed with `backlog_full`, although 128 MiB were free (P12, L2).

**Cause.** Hydration reserved the absent pages without a limit, because other sparse files are admitted with that space. A shared fork is not. The reservation outlasted each failed attempt.

**Fix.** Hydration grows its reservation only within the limit of a move, and otherwise retries. The fork's snapshot or repair then waits until the node has space or an operator moves the fork. Until then its log is kept, and its hydration meets no damage.

**Test.** `TestHydrationThatExceedsTheDiskWaitsAndLeavesOtherTenantsWritable` in `test/lifecycle`.
