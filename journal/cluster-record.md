# The cluster record

## Problem

A bucket move was a manual copy, and a drill was the same copy with other disks. Nodes told them apart from markers, peers' histories and audits. That family had 31 bugs, 18 of them in earlier fixes, and eight stayed open (s232, n2103, n2105, n1301, n2722, n2544, n1817, n2291). Each bug file says why no further check could close it: a move and a drill look the same to a node.

## Design

A register says whose bucket this is and whether it may be served. Commands change it. A data directory keeps the record that it last accepted.

| Question | Options | Choice |
|-|-|-|
| How is a copy told from the original? | The URL alone misses a redirected name. `Last-Modified` alone misses native replication, which keeps it. | Both: a list of URLs, and two create-only anchors. |
| Anchor keys | Random keys leave garbage when nodes race. | Fixed keys, so concurrent writers agree on the times. |
| `Last-Modified` has whole seconds | A copy in the second of the activation matches. | An activation waits 1 s between the anchors and the record. The rewrite after a loss does not wait. |
| A lost record | Refusing would turn an emptied bucket (O15) into an outage. | A node that has served it at this URL rewrites it. An empty disk waits if the bucket has upgraded nodes. |
| Both anchors are lost | New anchors under the old record look like a copy to the other nodes. | The node first clears the record's anchors, then writes new ones, then records them. |
| A running node finds a mismatch | Exiting destroys the manifests in its memory, which may be the last copy. | It ends its epoch, refuses its own writes to the store, and waits. It exits from a retired bucket, so that a supervisor restarts it with the new `store_url`. |
| When does a node add its id? | Before it opens an epoch, with a second read afterwards. | After it opens the epoch: a swap of an active record is that second read. |
| When has a node stopped, for a promotion? | A seal is not enough: replicas can write it while a paused owner still swaps a manifest and acknowledges a revocation. | The node's own stop marker, unless it is removed or has failed over. |
| A promotion fails | Staying frozen makes an error an outage. | It swaps the source back to active. A killed one needs a rerun or `--abort`. |

A node can open an epoch just after the freeze. It serves nothing there and seals it, and the command repeats its copy until the streams have not changed across one.

## Costs

| Guard | Cost |
|-|-|
| Start | 2 GETs and 2 HEADs beside the read of the stream index, and again after the epoch opens: one more round trip |
| Running | One HEAD in 10 s, in place of the GET of the move marker, and the full check every 5 minutes |
| Change of a register | One HEAD of an anchor, beside the PUT of the second copy, and shared by concurrent changes |
| Commit, route | None. A route no longer waits after a pause, and a failover no longer reads two records. |
| Peer call | One header |

400 new nodes that start within 2 s on an empty bucket, with 30 ms per request in simulated time:

| A swap adds | PUTs | GETs | HEADs |
|-|-|-|-|
| The node's own id | 36,746 | 107,418 | 19,300 |
| Every id that the node has listed | 2,450 | 7,496 | 3,270 |

A restart writes nothing.

## A promotion

One run of `TestRunbookMovesACluster` with `-moved-tenants 2000`: three nodes and two emulators with S3's latency, on a 32-core machine at a load of about 30. Every tenant had uncompacted commits. The source was frozen for 20.9 s, and all 2,000 tenants had a new commit on the target 25.0 s after the last acknowledged write, the restart included. Up to 10 s of the freeze pass before the first node polls the record, and it serves meanwhile.

The simulation runs promotions up to their commit point, compares the copy with the source 3 s later, and aborts. It also deletes the record. Without the wait for the nodes, 10 of 12 seeds failed. With it, 4 of 150 still did: `register.Overwrite` wrote revision 2 to an absent register, so the target preferred a witness that was one change behind. The tests with real processes had passed, because their witnesses were current. After that fix, 200 seeds with 220 checked promotions passed. No simulated node runs on the target.

## Found by the tester

**A redirected running node.** With three processes and a compaction every second, the URL was redirected to an ordinary copy. Before the next poll the nodes compacted there, which lets replicas release their logs. Back on the original, two of three tenants stayed down as rolled back. `sync` and revocations were acknowledged on the copy too.

| Option | Result |
|-|-|
| A read after every write | A serial round trip in each pack, fork and creation. Not built. |
| A read before a log is released | Leaves the acknowledgements and the rolled-back manifests. Not built. |
| A HEAD of `cluster.0` | Misses a copy that was made in the second of the record's last change. Not built. |
| A HEAD of an anchor beside the second copy of each register | Built, in about 35 lines. It starts after the first copy and the data are confirmed, so if it passes, the original has the change. It adds no serial round trip. |

With it, three redirects under writes, forks, deletions and moves lost none of 2,403 acknowledged rows, and no tenant stayed down.

**Two ways around the record.** `store promote` accepted a source at an unlisted URL or without anchors, so it could retire a replica and leave the original active. An empty disk founded a cluster on a copy that lacked `cluster.*` and `nodes/`, and served its tenants without a gap. Both are refused now.

## An empty disk in an emptied bucket

An empty disk that started before a running node had rewritten the record founded a new cluster. The running nodes then stopped serving, and two such disks created a second tenant of a live name, in 4 of 4 scenarios. The documented remedy, deleting `cluster.*`, left that tenant's name objects in place. The new node knows no peer, so only the store can tell it anything.

| Option | Result |
|-|-|
| A command that founds a cluster | Certain, but every existing first start would wait for ever. Not built. |
| The older cluster replaces a record that has no tenants | A redirected node would take over another cluster's bucket, and a creation can come first. Not built. |
| The empty disk watches the bucket for 12 s | Built. A node with tenants writes a pack every 5 s, and every node polls the record every 10 s. A pack now refuses a founding too. The delay counts consecutive checks, so a store outage does not use it up. |

Wrong guess: that this was all. With the delay, 4 of 4 scenarios still created the second tenant, 7 s after the deletion. The new nodes joined the right cluster as soon as its record was back, listed only each other in `nodes/`, and knew of no loss. Now the rewritten record lists its nodes from the first write and states `rewritten_at`, and a node that starts within 10 minutes treats that as a loss of its own.

What remains has two executions in which the new node sees the same: a new bucket, and an emptied one that no running node reaches during the delay. `TestClusterThatMissedTheFoundingDelayLosesNoCommit` runs the second. The running nodes refuse the foreign record and keep their commits, also one that was never published, and they rebuild once the bucket is emptied again. Until then the name has a tenant in each cluster.

## Limits

- If no running node reaches an emptied bucket during `founding_delay`, an empty disk founds a cluster there (assumption A5).
- The last copy lists the whole bucket, so the pause grows with the number of objects.

## Lines

The commit that switched the nodes over removed 1,236 lines and 1,451 of tests, and added 663 and 494. The record's package has about 300 lines, and the three commands about 730.

## Rules in detail

A bucket's cluster record names its cluster, state and URLs. A node checks it when it starts and every 10 s, and rewrites a lost one. It commits no change of a manifest or stream index to a copy of its bucket. Two nodes work together only if they are in one cluster, and one finds an object that the other has just written; `/healthz` lists those that fail this.

An owner and its log replicas refuse a rolled-back bucket that lacks an acknowledged revocation, deletion or change of retention. They refuse one that lacks a commit from about 12 s after that commit.
