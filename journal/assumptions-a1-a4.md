# Assumptions A1 and A4

An assumption needs two executions, one healthy and one faulty, in which every node sees the same.

## A1: the rest of s232

Four nodes use the URL U. Nodes 1 and 2 stop cleanly at time T, and start again a minute later. From T on, a partition separates them from nodes 3 and 4.

- **Healthy.** U leads everybody to the one store S. Nodes 3 and 4 lose their power at T. Nodes 1 and 2 must serve, and wait only for the logs that they cannot recover (O7).
- **Faulty.** At T the disks of S are cloned to S', with every object's bytes, ETag and `Last-Modified`. U leads nodes 1 and 2 to S'. Nodes 3 and 4 keep running on S, and take over the tenants of nodes 1 and 2 there.

Nodes 1 and 2 have the same disks, get no peer's answer in either, and read a store that was equal at T and has since received only their writes. So they serve in both. Nodes 3 and 4 see what they would see in a second healthy execution, in which nodes 1 and 2 never return. No node sees anything that a healthy run does not show.

A start-up majority does not help, since nodes 3 and 4 do not start. Seen from outside, U is one store that lacks read-after-write consistency.

What differs is still detected. A copy through the S3 API has other anchors. A clone that lacks what a node has published fails the check of its stream. A former peer that answers from the other store makes a starting node wait. The tests of the last two now run on clones.

**Review.** The two executions hold. An earlier wording also covered a running node whose URL leads to an ordinary copy for up to 10 s. That was refuted, since the anchors differ at once, and [is fixed](cluster-record.md#found-by-the-tester). Two cases remain, which both look like a store that loses objects: a bucket without anchors, and packs that go to a copy if the redirect ends before the next index write. Their repair is that of any lost object.

## A4: the rest of n2103

Nodes 1 and 2 are each other's log replicas. From time T they reach neither the store nor any other node, but their clients reach them.

- **Healthy.** The store is down and the network is partitioned. Nobody runs a command. Nodes 1 and 2 must go on acknowledging writes (P6, B9).
- **Faulty.** An operator forces `accept-loss` for both, and perhaps `store promote` afterwards, or runs `cluster recover` on a mirror. Other nodes now serve those tenants.

No message reaches nodes 1 and 2 in either execution, so they acknowledge the same writes. The other nodes and the command see what they would see had the two machines been destroyed at T, when they must proceed (O11).

`store promote` alone needs no such assumption: it refuses while a stream is unsealed. Once a cut-off node reaches the store, the seal fences it, or the retired record ends it within 10 s.

**Review.** Not refuted. A node that reaches peers but not the store could see a later store epoch in their calls, but then somebody reaches it, and the operator can stop it. After `cluster recover`, reaching the original bucket ends nothing until that is retired, which the assumption now says. On five processes, two were paused together. `store promote` refused while they were only removed, and passed after `accept-loss`. Once resumed, both exited, and no acknowledged row was missing.
