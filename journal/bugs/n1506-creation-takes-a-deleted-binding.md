# n1506. A creation takes a live tenant's name early in the deletion of a bucket

**Found by:** an independent tester, as a lead.

**Symptom.** With every name object deleted and the node records intact, a creation under a live tenant's name succeeded (O15; it exceeds the limit of C5). The first tenant's backup stayed intact.

**Cause.** A node asks its peers about a name only once it has lost an object of its own.

**First fix.** A creation, import or fork asks every node for the name, for at most 250 ms, and consults its own cached route. The manifest of a tenant that they name decides, since either may have missed a deletion. Requests for unknown names do the same, up to 1,000 calls a second. The cost is one call to each node, beside the store reads. A silent node adds the 250 ms until it has left probes unanswered for 3 s.

For each node that gives no answer, a creation also reads the published stream index and the manifests in it. Names never change, so a node reads each manifest once. An unfinished creation does not count, nor does a tenant of the first release without a compacted commit, which may be one: the second release introduced both the recorded retention and the pending name. The cost, while a node is silent: its record and, until its failover, its index are read for each creation, which fails if the store cannot supply them.

That left it open for a tenant that its silent owner has received since its last pack, until the log is sealed. An attempt refused creations until that seal. It closed the case, but one silent node then stopped all creations, without limit if its log has no quorum, and `TestTenantOfASilentOwnerKeepsItsNameIfOnlyNamesAreDeleted` failed. That trades an ordinary fault for one beyond the limit of C5, so it was undone.

Two other fixes were rejected unbuilt. Acknowledging a creation or move only once a pack lists it would fail both whenever packs are refused. Otherwise only the tenant's manifest has its name, and only a listing finds that: it may be stale, and each creation would read all manifests while a node is silent.

A slow store does not disable the guard, because the [timeout of its reads](n2292-failing-object-blocks-creations.md) grows with the store's mean latency. With 2.5, 3.5 and 6 s added to every request, each of ten creations was refused.

**Fix.** The [name directory](../name-directory.md) replaces the first fix. A tenant is registered on two other nodes before its first reply, whatever its owner has published. After a cold start, its predecessor in the ring registers the tenants of a node that does not serve.

**Test.** The tests that end in `KeepsItsNameIfOnlyNamesAreDeleted`, in `test/lifecycle`.
