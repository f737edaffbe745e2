# A stream index that the store rolls back

Both copies of an index were put back to the sealed state of an earlier epoch, and the owner was killed. The failover abandoned that epoch: 5 of 10 published rows vanished, nothing was listed as lost, and a txid was reused. The register's two copies protect against one torn object, not against an old version of both.

| Option | Judgement |
|-|-|
| Treat the index as lost, and require `accept-loss` | Safe, but lists 10^12 txids as lost when none is. Kept for a rollback that reaches past collected packs. |
| Let the replicas' log copies prove the later epoch | A restore from the store alone has no replicas to ask. |
| Find the later epoch by its packs, and advance the index through the seals | Chosen. One GET and one LIST, in parallel, before an epoch is opened or abandoned. |

Packs prove enough only with two new rules. An epoch stores a pack before it serves, which overlaps the loading of its tenants. And a pack names each new replica before the index does, so a recovery never relies on an outdated replica set.

**Wrong guess.** The second rule first waited for an ordinary flush. A flush ends only when the log's last entries are durable, which they are not while every replica is dead, and that is when a replica must be added. No test noticed; we found it while designing planned stops. `PublishPack` now cuts a pack whatever is durable.
