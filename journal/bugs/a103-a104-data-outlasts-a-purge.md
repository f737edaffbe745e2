# a103, a104. Data outlasts a complete purge

**Found by:** an independent tester.

| Id | Symptom | Cause | Fix |
|-|-|-|-|
| a103 | An upload that the store applied 20 s late brought a purged tenant's rows back. A repeated purge missed a pack. | A purge deletes without `gc_grace`, which otherwise outlasts such writes. Nothing visited the tenant again, and a purge read no pack below the index's first run. | A purge deletes void packs, and leaves a notice. After `gc_grace`, the running node with the lowest id deletes the tenant's objects again, and then the notice. |
| a104 | A slow download went on from an unlinked file after the receipt. | The node did not know that file. | It registers each download. A purge cancels them, and waits until their files are closed. |

No receipt can exclude such a write, so its object exists until then.

**Cost:** One PUT for each purge, one index write on each node that held its commits, one listing on each node for it, and one listing an hour in the cluster, for which each node probes one other.

**Tests:** `TestRepeatedPurgeErasesLateUploads`, `TestLateUploadsOfAPurgedTenantAreErasedWithoutARepetition` and `TestPurgeEndsARunningDownload`.
