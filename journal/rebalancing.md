# Rebalancing without a master

A node that returned after a failover stayed empty, and tenants stayed on a disk that made each commit 18 times slower. Each node now compares itself with a few others and pushes tenants away. Pulling by the empty node would need the same measurements, and only the owner knows which tenant may move.

`rebalance.Plan` is pure. Its tests run a model fleet in which all nodes decide at once on the same outdated usages, and a moved tenant may move again at once.

| Experiment | Result |
|-|-|
| Four different targets in each round | One empty node among 100 got nothing: nobody saw it three rounds in a row. A node now observes its last target again. |
| Assume that 12 other nodes make the same move | 1,467 moves of 1,397 tenants instead of 1,487 of 1,385, for 20 empty nodes among 60. Removed. We had mistaken moves between the old nodes for overshoot. |

Disk speed comes from an fsync of a separate file. The log's own fsyncs stop once the node is empty, so it would look slow for ever, or fast at once.

An operator's move is recorded in the manifest as `placed_until`, so that it survives a restart of the new owner. A failover clears it.

Load counts tenants and log bytes, not CPU time, so a tenant that only reads weighs 1.

## Rules in detail

| Reason | Starts | Ends |
|-|-|-|
| `slow_disk` | An fsync takes 50 ms, and four times as long as on the other node | When that ends. For 30 minutes the node then gets tenants only as a last resort. |
| `disk_space` | Databases take 85% of the space that they may use | At 75% |
| `load` | The node's load exceeds the other's by 30% and by 8. A tenant counts 1, plus 1 for each 64 KiB/s of log. | At 15%, or 4 |

No move fills a target beyond 70%, and nothing moves while the store is unhealthy. These tenants stay:

- One that `bilberry tenant move` placed in the last 24 hours, even on the node that it was on, or that was rebalanced in the last hour.
- One that overloads its node: it logs 8 MiB/s, or has at least 32 running or waiting requests, and more than it commits in a second.
- One that is unprotected or still hydrating.
- For `load`, a node's only busy tenant. Its neighbours move instead.
