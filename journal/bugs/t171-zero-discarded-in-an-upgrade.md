# t171. A restore claims to discard nothing during an upgrade

**Found by:** an independent tester.

**Symptom:** On a tenant whose owner ran 0.4, `tenant restore` and `tenant reset` printed `Discarded: 0 commits` after discarding some.

**Cause:** That reply has no `discarded_commit_count`, which decoded as 0.

**Fix:** The count is optional in the client, and the command says that it is unknown.

**Test:** `TestNodeOfAnEarlierReleaseGivesNoCountAndIsNamedAsTheCause` in `test/cli`.
