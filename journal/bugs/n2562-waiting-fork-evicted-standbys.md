# n2562. A fork that waited for space kept standbys off its node

**Found by.** An independent tester, in the wait that the fix of n2155 added.

**Symptom.** A fork of 450 MB waited on a 400 MiB disk with 15 MiB in use. A 3 MB tenant lost its standby there, and in a cluster of two had none 12 minutes later (O12).

**Cause.** Space counts as low for 10 minutes after a refusal, and each retry renewed that.

**Fix.** For standbys, a refusal counts only if it lacked at most twice their size. Ignoring retries was rejected: a standby could then keep the space that a fork's repair needs. Deleted tenants' files are removed after any refusal, as before.

**Test.** `TestStandbyStaysBesideAForkThatWouldNotFitWithoutIt` and `TestStandbyLeavesItsSpaceToAForkThatThenFits` in `test/lifecycle`.
