# n2054. An idle stream's write failed after another client's disconnection and a move

**Found by:** an independent tester.

**Symptom:** A client disconnected between the commit and the reply of its write, and the tenant moved. The first write of another, idle stream got `outcome_unknown`, although every node was up (K7).

**Cause:** As in [n1903](n1903-idle-stream-after-a-restore.md), no owner answered for that txid: a commit counted only once its request had confirmed it.

**Fix:** open.
