# Review of compaction, retention, collection and repair

The reviewer wrote none of this code. The method was to read every deletion and ask what happens if a marked object returns.

## Reproduced and fixed

| Finding | Fix |
|-|-|
| When compaction skipped an unreadable pack that the log also lacked, the owner released that pack and the later ones of its own stream. They were deleted an hour later. Only former owners' streams kept theirs. | The index keeps the skipped pieces, and the repair reads them. |
| A retention of more than about 235 years overflowed. A deleted tenant expired at once. | `Time.Add` saturates. |
| A deleted tenant that expired during its repair made the node panic. | The repair refuses a tombstone. |
| A source released a fork's pin when the fork's first archive was marked. The archive returned with a damaged snapshot, and the source had expired. | Only an expired fork has no oldest generation. |
| The marks of a lost archive's second copy, and of the objects in it, never expired. | Marks are pruned against the remaining generations. |

For the first, holding back the tenant's compacted txid was rejected: the tail would grow for the whole retention period. The pieces move to a former attachment of ownership epoch 0 instead, which needs no new encoding.

A random test makes objects unreadable among commits, merges, snapshots, restarts, failovers and log losses, and then requires the whole history. Without the first fix 15 of 100 seeds failed. With it, 300 of 300 passed. CI runs 12.

## From reading only

The first release drops `gaps` and an explicit `retention` when it rewrites a manifest. A manifest with a gap, or an explicit retention above 720 h, now has version 129. By its source, that release reports such a tenant as corrupt and neither rewrites nor deletes anything; its binary was not run on one. Shorter explicit retentions keep version 1, because shortening every tenant is an upgrade step, and doing it early would cut all of them off from the old nodes.

## Refuted

- A fork's initial horizon does not make the inferred retention short: it equals the creation time.
- Garbage whose replacement is marked waits only until that generation expires.
- Packs kept for a skipped range do not hold back a stream's other packs.
- The changed tests of these packages lost no test function and no assertion.

## Remaining

- A fork whose manifest is lost keeps its pin for ever, and its source then expires nothing from the pinned generation on. An unrepairable fork without a snapshot does the same until it is deleted and expires.
- A node of the first release applies its own setting to a tenant with an explicit retention of at most 720 h.
