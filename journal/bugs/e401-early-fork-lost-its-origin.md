# e401. A fork of the second release stopped being a fork

**Found by:** an independent tester

**Symptom.** After nine resets, a fork from before the upgrade had no `forked_from`, and the next reset gave `invalid_request`.

**Cause.** Only its first generation named its source, and archiving or expiry removed that from the manifest.

**Fix.** Both now store `origin` first, once format 2 is allowed. If the generation is already archived, the owner takes the origin from the oldest archive. One that expired before the upgrade is recorded nowhere in the fork's objects, and stays a known issue: the second release wrote no entry under `forks/`, and a later entry lacks the txid from which a reset selects the changed pages. Cost: in its first retention period, any tenant with an archive reads it once after each load.

**Test.** `internal/backup/fork_origin_test.go`, which has the expected failure too.
