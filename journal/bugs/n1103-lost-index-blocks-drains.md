# n1103. The lost index of a former stream blocked every drain of its replicas

**Found by:** an independent tester

**Symptom.** Both index copies of a stream were lost just after its tenant had failed over. The tenant was then compacted, but each drain of a replica gave `conflict`, also after a restart, and `accept-loss` found nothing to do (O9).

**Cause.** The check of [e202](e202-drain-leaves-the-only-log-copy.md) needed that index, and nothing rebuilds the index of a stream without tenants.

**Fix.** Without an index or a working owner, the drain compares the copy's last commit of each tenant with that tenant's backup, and passes once segments hold it. Otherwise the conflict names the tenant, the txid and the remedy. Cost: each attempt reads the whole copy, which stays on the disk.

**Test.** `TestDrainOfAReplicaWithALostIndexWaitsOnlyForCompaction` in `test/lifecycle`.
