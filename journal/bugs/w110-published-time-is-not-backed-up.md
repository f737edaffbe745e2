# w110. A published time gave `not_backed_up`

**Found by:** an independent tester.

**Symptom:** While the store's clock was behind the node's, `bilberry restore` at the published `backup_time` gave `not_backed_up` (C3, C16).

**Cause:** Commits after the closed time may really precede such a timestamp. Without an owner, nothing bounds their txids, so the command replaced the error's code.

**Fix:** It gives `timestamp_uncertain`, with 2^53 - 1 as `to_txid`. The message names the last published candidate.

Rejected: omitting `to_txid`, which programs read; and lowering `backup_time` by the clock's error, after which it would precede the commits that `sync` has just confirmed.

**Cost:** None.

**Test:** `TestUnboundedCandidatesStayAnUncertainTimestampWithoutAnOwner`.
