# Binding peers and disks to one store location

## Problem

A node that was started on a copy of the bucket read the original's node addresses there. It forwarded `DROP TABLE` to the original cluster, and fenced the original node of its id through that node's replicas. In the other direction, a data directory that was started on an empty or outdated store took the store for the truth.

A copy has the same content, secrets and node ids, and may have the same URL on another machine. One store may have many URLs. Nodes must also recognise each other while the store is down, and the first release checks nothing.

## Peers

| Option | Verdict |
|-|-|
| A cluster id in the store | Not built. It is copied too. |
| A recorded list of URLs | Not built. It refuses proxies and renamed endpoints, and accepts a copy behind the same local proxy address. |
| A session id in each node record, which both sides look up | Designed, not built. It needs registration before the proof, so it cannot tell a second process with one id from the original of a drill, and it fails when a record is damaged. |
| A fresh object for each pair, with equal URLs accepted during an outage | Not built. The exception admits a copy exactly when nothing can check it. |
| A fresh object, and an id that only running processes pass on | Chosen. |

Sharing a store is transitive, so a proof can be passed on. Each process starts with its own id, and two that have proved a common store continue with the older id. A request carries the id in a header, and costs one map lookup. A pair whose ids are known to each other needs no store request; otherwise a handshake costs one PUT, one HEAD and one DELETE. There is no new record that could be damaged.

Two cases were missing from the first design:

- A node's id can change after a handshake, and its peer would then need the store again. The handshake therefore carries the ids that the caller has had.
- A replica that restarts during an outage could prove nothing, although it used to accept appends. The data directory keeps the last id, which admits callers until the node has checked its store, and is never presented to anyone.

## The first release

It executes whatever arrives, so the new node must test it first. Its peer methods need a loaded node, or change something. A damaged name binding would be visible to it, but also in tenant lists. Its tenant list does skip names without a binding and still returns them as the next cursor, so the challenge is two such names.

Its own requests name no store. They are admitted while any node record lacks the new `registration_id`. A node that was drained and removed before the upgrade keeps that true.

## Data directories

A copy that lacks nothing is as good as the original, and must be accepted for a move or a renamed endpoint. So the directory records how far its stream had reached. One mark is not enough: the last published pack may be lost from the right store, and recovery must then replace it from the logs. The stored index's mark is therefore required always, and the published mark only if the URL has changed. A copy that was taken after the node had stopped is caught by its peers, which answer from another store.

A cluster-wide id record was rejected: after the loss of both copies, the first node on an empty disk would choose a new id and lock out all others. The id is per node, and where it is missing the directory's tenant ids decide.

## What remains

- After a crash, a copy that is less than a second behind is accepted if no node of the original answers. Under an unchanged URL the margin is one index interval.
- The proof is one-way. If the original calls a node on a continuously replicated copy that has taken over an original node's address, and the object replicates within one round trip, it passes.

## Measurements

A node-by-node upgrade from the first release under 12 writers, with moves, forks and creates, and one node killed instead of stopped: in three runs 26,027, 23,777 and 20,637 writes were acknowledged, and all were in the live databases and in restores. Every fork was exact. Before the upgrade, a new node on a copy of the old bucket could not drop a table of the old cluster.

With the emulator's `s3` profile a restart took 1.15 to 1.45 s, against 0.75 to 1.07 s for the first release (three alternating runs). The checks and the handshake are further store requests in sequence.
