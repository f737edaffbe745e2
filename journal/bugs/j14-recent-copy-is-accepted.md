# j14. A recent copy of the bucket, or one that a majority uses, is accepted

**Found by:** reading.

**Symptom:** Most nodes were stopped, and their unchanged `store_url` came to lead to a copy. They started there while the others ran on the original. Separately, after a crash, a copy was accepted that lacked the last second.

**Cause:** A starting node compared only the sizes of the two sides. And `store-binding` was saved once a second.

**Fix:** A refused handshake says whether its receiver has joined. A starting node waits while any former peer has joined on another store. A peer that only waits does not count, or one misdirected node would block every restart. The cost: a running node that is redirected to a copy blocks the restart of its peers until it is stopped.

The commits of the last second are in the logs, and recovery publishes them to the copy. What no log holds is a change of the manifest. Revocations, deletions and settings already saved the binding before their reply. Now a creation, an undeletion and a new owner save the [manifest's version](e201-interrupted-bucket-copy.md) too, before the tenant serves. That costs two fsyncs each.

At an unchanged URL the documented margin of about 12 s stays: it is the limit of O13. On real processes, no node started on a copy that lacked a move of 13 s earlier. With a more recent move, the former owner served its old state, so it now [records the move](e602-manifest-rolled-back-across-a-move.md) too, and stops that tenant.

**Test:** `TestMajorityWaitsWhileAFormerPeerRunsOnTheOriginal` in `internal/server/node`, and `TestNewOwnerRecordsTheManifestVersionBeforeItServes` in `test/lifecycle`.
