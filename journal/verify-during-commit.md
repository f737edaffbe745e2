# Verify during a manifest swap

Seed 9221 failed with `listed_point_failed` and `unlisted_loss`. Compaction had read a segment back, and its manifest swap stalled on store timeouts. The segment was truncated, then `verify` started. It read the intact pieces of the old manifest, waited for the swap only to record its result, and answered `ok` for a manifest that referenced the damaged segment. Until ff6b078 the wait for the tail lock had hidden this for level 1. Merges and snapshots had the same race without that commit. The queued scans and the retry budget, which I suspected first, were not involved.

An explicit check now waits for the swap in flight after its main reads, and then reads every segment and snapshot that was added since it started. I did not restore the wait for the tail lock: it covers only level 1, and makes a client wait for a whole upload. `TestVerifyReadsAnObjectWhoseCommitIsInFlight` failed for all three kinds before the change.

Remaining: an object that is damaged after its bytes were read back, and whose swap starts only after that wait, is found by the next check.
