# A name directory instead of two broadcasts

## Problem

Two guards asked every node. A creation, fork or unknown name did so in case the store had lost the name, and then read the index and manifests of each node that was late. A route miss did so when the store was slow, at 200 calls a second. The scale study measured 793 peer calls and 6,580 store reads for a creation on 400 nodes, and no creation at all with 200 clients (c6). In a store outage a node could not reach a third to a half of the tenants (g1, g2). The guard still missed a tenant that its silent owner had not published (n1506).

## Design

Package `control/directory`. All of it is in memory, so it adds no stored format.

- **Placement.** A key hashes to one of 4,096 shards, and a shard to three nodes by rendezvous hashing, in different failure domains if the best 36 or so have them. Without that limit, the first node to return in a lost zone would receive every shard.
- **Members** spread by push-pull gossip: id, URL, failure domain and a generation. Equal digests end an exchange after one small call. A node is marked absent when its supervisor has seen its stream abandoned, or by `node remove`, so there is no second failure detector. It returns by raising its generation.
- **Registration** follows the lifecycle state. It starts when the name is bound, beside the last PUTs, and the reply waits for two replicas. If two do not answer within 1 s the reply goes out and the calls are retried: the store has decided the name. Each replica has one queue, so entries batch under load. A new generation or replica gets the owner's entries again.
- **Name and id share a call.** A new id takes its last 12 bits from the hash of the name. Older ids go to up to six nodes.
- **A route miss** asks one replica. A route that has failed is read from the store, as before, and from two replicas and their owners if the store fails.
- **A name check** asks two replicas. The manifest of each entry decides, or its owner if the manifest is lost.
- **Proof after a known loss.** A replica collects its shards from every node, and all lookups of the next 30 s share that. It names a node that is missing and may own tenants, and only that refuses a creation.
- **Cold start.** A starting node reads the index and manifests of its silent successors in the ring, and registers their tenants for them. It does so after 10 s for one that answers but does not serve. No creation waits for it. An ordinary restart reuses the probe of Join.
- **Upgrade.** Until the gate allows format 5, every node counts as a possible owner, up to 1,000 calls a second. The index of a silent 0.4 node is read, as 0.4 does.

## Options

| Option | Result |
|-|-|
| Completeness at all times: every owner reports to every replica after each change of members | Not built. It is 160,000 calls on 400 nodes even without tenants, for a fact that only a known loss needs. |
| No read of a silent node's index | Failed. After a cold start without one node and with the names deleted, creations took all 4 names of that node, and during an upgrade all 3 of a paused 0.4 node; 0.4 refused them. A failover follows only after 12 s, and never while the log lacks a quorum. |
| Each replica or creation reads that index | Not built, except during an upgrade. In a cold start each of 400 nodes would read the manifests of all the others. |
| Separate shards for a new name and its id | Three more calls, so 11 in all. |
| Gossip of whole node records | Not built. A gossiped record lacks `Removed`, which others write. A probe of the gossiped address returns the record anyway. |
| Gossip only with random known nodes | Failed. With each node knowing one other, 40 and 100 nodes were still in separate groups after 30 s. Each round now also calls a node that gossip has not shown. |
| Following an entry that names the asking node | Failed. The source of a move then tried to load the tenant again, which added 3 or 4 store round trips in 12 of 25 runs. |
| The directory alone, with placement unchanged | After a zone's loss, placement still probed the lost machines and read their records: a median of 19 calls and 40 reads in the window of a creation, periodic requests included. Placement now tries absent nodes last. |

## Numbers

Means of 120 operations, 60 at a time, in the simulation, with every request of the cluster meanwhile. Handshakes and the forwarded request itself are not counted.

| Peer calls; store reads | 4 nodes | 40 nodes | 40, one zone lost | 40, with the upgrade's calls to every node and no directory route |
|-|-|-|-|-|
| Creation | 6.8; 13.4 | 9.3; 15.6 | 9.4; 14.8 | 49.3; 15.7 |
| Route miss | 0.2; 0 | 1.9; 0 | 1.6; 0 | 2.0; 4.0 |
| Fork | 9.9; 22.4 | 18.2; 37.7 | 16.7; 36.4 | 58.1; 41.5 |

On 4 nodes most replicas are the caller itself, and probes are shared. A route miss is one lookup, and the probe that precedes any forwarded request.

150 node processes with 200 clients, one run on a shared machine: 11.0 peer calls and 16.0 store reads for each of 3,671 creations, and no error. The study had 169 and 28. The calls are 2.1 lookups, 3.0 registrations, 5.4 probes and 0.5 others. **That misses the target of 10.** Placement sends three probes, and the entry node probes the owner every 250 ms while it waits for the reply, which took 0.77 s. Fewer probes would delay the abandonment of requests to a silent node, so they stay; a faster creation removes them.

400 directories in one process with a million tenants: 3,926 to 12,342 entries and on average 3.1 MB a node, registrations included. One restart caused 399 registration calls and about 3,600 gossip calls in the cluster.

## Costs

- An idle node makes one gossip call in 10 s, or two while a registered node has never been met.
- A creation waits up to 1 s for replicas that have just fallen silent, if two of its three have.
- After a known loss, each node calls every other once in 30 s, for as long as names are looked up.
- A name that has lost all three objects, while no node knows of a loss, is unprotected until its entry arrives. That concerns a creation that replied without two replicas, until its retry succeeds. Refusing instead would stop creations when two nodes are down.
- The router lost 244 lines and gained 143. The directory has about 1,030, and its adapters about 130.

## Independent test

Real processes (1, 2, 3, 7 and 18 nodes, three zones) with a model of each name. Apart from the two rows above, it found:

- With the names deleted, a cached route to a deleted tenant answered `tenant_not_found` for the live successor. That tenant's owner now asks the directory.
- In an emptied bucket, a node that was removed before the others restarted blocked all creations: nothing had read its record. An absent node whose record is unknown now owns nothing, and a node can be marked absent without ever having gossiped.
- As in 0.4, and unchanged: in a store outage `id:` addresses give `unavailable` after 15 s, and the first request on a route to a deleted tenant takes up to 7 s to reach its successor.

These fixes added about 190 lines and removed about 15.

## The first moment of a cold start

The directory was empty until the owners had loaded, and a name check took that for a free name. With the names deleted, 6 processes gave away 2 of 4 names at the moment of readiness. The window looked like 0.1 s, but lasted as long as an owner's load: `TestLostNamesStayTakenFromTheFirstMomentOfAColdStart` failed in all four of its cases. It is no case of A5, since the manifests and the stream index still hold the name.

Gossip now carries one bit for each node: its tenants have been registered since the cluster's cold start. The node sets it after its load, or another node after reading its index and manifests. A name check waits until every node that is not absent has the bit. It gives a node that answers 3 s, and reads the others at once, in random order so that the waiting nodes share the reads. A restart or a lost zone keeps the bits, so it costs nothing then. If no replica of the name is 5 s old, an owner may not know it yet, and the check uses a collection.

| Option | Why not |
|-|-|
| Ask every node during a process's first seconds | A time proves nothing about a slow load, and each creator would read the manifests of every loading node. |
| Every replica collects from every node once | 160,000 calls at each cold start of 400 nodes, also without tenants. |
| Only the predecessor in the ring reads for a silent node | It may itself answer and never start. The bit would then never be set. |

A check that has waited 10 s gives `unavailable`, and the reads go on. So does a failed read, for as long as it fails: going on at once, or after a minute, gave names away ([t120](bugs/t120-failed-reads-freed-lost-names.md)). A creation that has replied may still have its pending name, so those are registered too.

## 400 processes

Three alternating runs on an otherwise idle 32-core machine, with 200 clients for 20 s after a warm-up of 36 creations:

| | With the directory, at `6a38f94` | `e1eab94` |
|-|-|-|
| Creations a second | 245, 252, 253 | 0, 0, 0 |
| Median; p99, s | 0.76 to 0.78; 1.2 | None finished |
| Store writes; reads for each | 12.5 to 12.6; 20.6 to 20.8 | |
| Start of the 400 nodes, s | 13, 14, 27 | 9, 11, 16 |

The rate is 200 clients divided by the latency, so the target of 600 needs a creation in two rounds of PUTs. The reads miss the target of 20; the anchor checks of the cluster record are about 3 of them. Peer calls were not counted in these runs. The start is slower; that was not investigated.

At `9e33db5`, before the anchor checks, the lag, commit latency and CPU of one server and the time of a fork were within the range of `e1eab94`. Those are the figures in the manual.

## Rules in detail

A creation, fork or undeletion registers on two of the three before it replies, or goes on after a second without them. Owners register again, in batches, when those nodes change or restart. After a cold start, a name check waits until the tenants of every node are registered, and reads those of a silent node from the store. Entries outlive their owner, so they keep a name taken whose objects the store has lost.

Entries are hints: the store's conditional PUT decides every name. Only after a known loss in the store must a name be proved unused. Its directory nodes then collect their entries from every node, once in 30 s, and a creation is refused while a node that may own tenants is missing. Until every node reads format 5, a name check also asks every node, and reads the stream index of a silent 0.4 node.
