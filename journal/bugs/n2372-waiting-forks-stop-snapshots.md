# n2372. Forks that waited for space stopped their node's snapshots

**Found by.** An independent tester, in the wait that the fix of n2155 added.

**Symptom.** A source lost a chunk, and four of its shared forks did not fit their node's disk. A small tenant there then got no repair snapshot, and stayed unprotected (B11, P12).

**Cause.** Each fork's snapshot job held a worker while it waited for hydration.

**Fix.** Open.
