# e310. A request writes twice after its baton's issuer restarts

**Found by:** an independent tester.

**Symptom:** A new owner accepted a write while the baton's issuer was down. The issuer returned, still called the baton unused, and the repeated request wrote again.

**Cause:** An owner accepts a baton without its issuer if the database has not changed since. The issuer's "unused" ignored that.

**Fix:** The issuer also says whether such an acceptance was possible. It was not if the issuer confirmed a later txid. Otherwise only the owner that started at the baton's txid can have accepted it, and that owner knows whether it has accepted any baton unverified. A later owner refuses.

Rejected: never accepting without the issuer fails a write after every failover, and recording each acceptance in the store needs a new kind of object.

Cost: a stream that saw its owner's last commit, and then idled through the commits of a whole other owner, gets one needless `outcome_unknown`. So can a stream's first write after the restart that upgrades its node, since the old file does not tell the cases apart. Between nodes the new answer is given only once all are upgraded.

**Test:** `TestWriteAcceptedWithoutTheIssuerIsNotRepeated` and `TestIdleStreamWritesAfterOwnerChanges` in `internal/server/hrana`.
