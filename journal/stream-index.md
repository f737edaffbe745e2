# One index per stream

## Problem

A pack holds all of a node's active tenants, so a restore must find one tenant's byte ranges among about 1,200 uncompacted packs without trusting a listing. A restart must not rewrite 2,500 manifests, and a node has a budget of 6 write requests a second.

## Options

| Option | Assessment |
|-|-|
| An index per node incarnation, each naming its successor | Not built. A reader walks one index per restart, and a dormant tenant's walk never gets shorter. Restart and failover would race on different objects. |
| One index for all epochs | Chosen. One compare-and-swap decides restart against failover, and a tail read is the index plus one parallel probe. |

The index is the result of applying packs in order. The writer, the reader and the sealer all use `Index.Apply`, so they cannot interpret a pack differently.

## Size

`TestIndexIsCompact`: 50 tenants in each of 1,200 packs.

| Encoding | Bytes a piece |
|-|-|
| Varint deltas of txid, time and sequence, with offset and length | 11.04 |
| The same, with the offset predicted from the previous tenant's piece in that pack | 8.50 |

About half of the rest is the nanosecond commit time. It stays exact so that a timestamp selects its piece without a read. An idle tenant takes 51 bytes, so 2,500 take 128 KB.

## Requests

`TestSteadyLoadStaysWithinRequestBudget`, simulated time, both index copies counted, no hedges:

| A commit every | 10 ms | 300 ms | 600 ms | 1.1 s |
|-|-|-|-|-|
| PUT/s | 4.45 | 3.73 | 2.07 | 3.70 |

The closing pack and its index write wait for one second of idleness. After one pack interval, a commit every 600 ms would cost four PUTs each, which computes to 6.7 a second.

The index is also written after 20 packs or 32 MB, so one probe of 32 slots covers the unindexed packs and 8 more. Eight is the limit on packs in flight: a pack that far after a missing one must prove it. The cost is 34 GETs for every tail read, even of an idle stream. The owner uses its in-memory tail instead.

## Races in the reader

- Parallel GETs are no snapshot: a slot can be read before it is written, and its proof afterwards. Proven slots are read again before they count as damage.
- A reader that pauses between the index and the probe finds collected slots, which look like the end. The grace period is at least one second, and a slower reader checks the index again.

## Losing both copies

A live writer has the whole index in memory, but the lost one may have recorded a fence. A pack that is confirmed after the loss rules out a seal. It does not rule out the recovering state, and neither would an ownership round, because the sealer may not have reached the replicas yet. What that state must prevent is a change of the replica set. So the writer recreates the index with the last stored set, and if the set must change later in that epoch, it stores the recovering state itself and restarts.

Without a live writer the loss is reported. `OpenEpoch` refuses to create an empty index over existing packs.
