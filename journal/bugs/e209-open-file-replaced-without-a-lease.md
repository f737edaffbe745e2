# e209. An open file was replaced when no lease could be requested

**Found by.** An independent tester.

**Symptom.** Root without `CAP_LEASE` replaced another user's open database with `--force`.

**Cause.** Every error of the lease request other than `EAGAIN` counted as "not open".

**Fix.** The request is repeated with the file owner's user id, which needs no capability. If that is not permitted either, or the file is unreadable, the command refuses and says that it cannot tell. On a file system without leases it searches the descriptors in `/proc`. Cost: an unprivileged user can no longer replace a file that another user owns, or that they cannot read, without removing it first.

**Test.** `TestOpenFileOfAnotherUserIsNotReplacedWithoutTheLeaseCapability` and `TestDescriptorsOfAFileAreCounted`.
