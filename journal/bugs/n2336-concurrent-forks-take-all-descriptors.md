# n2336. Concurrent forks took all of a node's descriptors

**Found by:** an independent tester

**Symptom.** An owner token made 640 forks, 128 at a time. The node reached its `RLIMIT_NOFILE` of 1,024, logged `too many open files`, and briefly accepted no tenant (P12).

**Cause.** Each fork sends several store requests at once, whose connections belong to no share.

**Fix.** A node runs one owner-token fork of a share for each 32 descriptors of its pool: 16 at a limit of 1,024. Cost: further ones queue.

**Test.** `TestConcurrentForksOfAnOwnerTokenAreBoundedByTheDescriptorLimit` in `test/lifecycle`.
