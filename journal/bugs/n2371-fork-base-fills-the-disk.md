# n2371. The copy of a fork's base filled the disk

**Found by.** An independent tester, as a way around the fix of n2155.

**Symptom.** After `tenant snapshot` on a shared fork of 200 MB, its node's 150 MB disk had no free byte at each retry. 130 writes of a small tenant failed in 25 s (P12, L2).

**Cause.** A restore of 64 MiB or more ignored each error of its allocation but `ENOSPC`, and so a refused reservation. It then wrote through a second descriptor, for which a backup job reserves nothing.

**Fix.** A refused allocation fails the restore. The copy of a base therefore needs a reservation of its size beside the hydrated database. Until then the fork keeps reading its source.

**Test.** `TestDirectOutputFailsIfItsDiskSpaceIsRefused`.
