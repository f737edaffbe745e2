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
