# n1005. A change of replicas in an emptied bucket drops every tenant of a node

**Found by:** an independent tester.

**Symptom:** The bucket was emptied, and a log replica of an idle node was paused for 4 s. That node exited with "data_dir does not belong to this store". Its 40 tenants had neither an owner nor a backup.

**Cause:** The node noticed the loss when it stored a new replica set. A writer that has recreated its index fences itself instead of changing that set, and did so at once. The manifests existed only in the memory of that epoch.

**Fix:** The writer first recreates the index as open, with the last stored set. The node rewrites its lost manifests, and only then ends the epoch. An epoch that starts within 10 minutes of a loss audits each tenant before it reports it protected, and so uploads the snapshots. The cost: that change of replicas waits for one read of each manifest, for at most a minute. Waiting for the snapshots too was rejected unbuilt, since a node without a replica could not commit meanwhile.

**Test:** `TestOwnerRebuildsAnEmptiedBucketThatItNoticesInAChangeOfReplicas` in `test/lifecycle`.
