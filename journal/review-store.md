# Review of the store, clock and start-up code

The reviewer read the register, the verdict on unreadable objects, the page store's digests, the clock, the peer handshake, start-up and forwarding, and ran each suspicion below on whole nodes.

## Reproduced and fixed

| Finding | Fix |
|-|-|
| An idle node heard only its ring successor. With the store on that machine, a step of 31 days had two votes against one, and history expired. | Each node probes four successors every 20 s. A jump forward of over 15 minutes that the node's own clock does not share needs three votes. |
| Two of four nodes, stopped and started together on a copy of the store, answered each other and so passed the peer check. The cluster ran on two stores. With an unchanged URL there was no check. | The binding lists former peers. With a changed URL, one of them on another store is a refusal. With the same URL nothing shows who moved, so the smaller side waits. |
| A node whose record was unreadable in both copies never started: it had read no object that could serve as the control of a diagnosis. | A listing supplies control keys. |
| A torn first write of `identity`, or a flipped byte in it, ended the node at every start. | A torn one is rewritten. So is a damaged one, if the checksummed binding names the node. |
| A directory without a binding, as after an upgrade, whose only tenant was an interrupted creation was refused as another cluster's. | Only a database without a creation marker is evidence. |

Revoking a mistyped id, or another tenant's, reported success, as its author had said. New ids end with a checksum that covers the tenant's id. The first release accepts their length.

The clock scenarios of `test/lifecycle` all fail when `Bounded.Now` returns the machine's time.

## Refuted

- Power loss, an erased disk, a disk of an earlier stream, a damaged binding and a lost record cause no refusal (tested).
- A listing that omits a tenant after a lost index delays its failover until the first request, and omits it from the dry run. The claim finds the loss in the index, so no txid is used twice (by reading).
- Placing a creation again does not repeat one that had an effect: later steps turn `not_owner` into `outcome_unknown` (by reading).

## What remains

- A node without a peer, or a whole cluster on one machine, follows a step that a store on that machine shares. Nothing tells this from a suspended machine, and refusing it would mislabel every commit after a suspension.
- The peer check needs the other side to answer. A majority that an unchanged URL leads to a copy also passes it. A copy that is about a second behind, and the one-way proof, need an operator to redirect nodes to a copy, and were left.
- After an index was rebuilt with a lower epoch and opened again, an older disk of that node is refused (by reading). So is an old disk without tenants after the node has registered anew from an empty disk with its record lost.
- The placeholder that replaces a register copy without readable metadata is unconditional. If it lands late it destroys that copy once more, which counts as one more damaged object.
