# n2054. An idle stream's write failed after another client's disconnection and a move

**Found by:** an independent tester.

**Symptom:** A client disconnected between the commit and the reply of its write, and the tenant moved. The first write of another, idle stream got `outcome_unknown`, although every node was up (K7).

**Cause:** As in [n1903](n1903-idle-stream-after-a-restore.md), no owner answered for that txid: a commit counted only once its request had confirmed it.

**Fix:** The owner confirms such a commit without its client. Cost: the abandoned request keeps its slot for up to 2 s more. If that confirmation fails too and nothing reads the tenant before the move, the idle stream still gets `outcome_unknown`.

**Test:** `TestIdleStreamWritesAfterAnAbandonedCommitAndAMove` in `internal/server/hrana`.
