# One commit path per tenant

**Problem.** Snapshots, merges, retention, repair and forks overlap on one tenant. Other tools have lost data exactly there: cleanup that removed unfinished uploads, retention that outran merging, an expired lease holder that kept deleting.

**Choice.** Jobs read immutable inputs, upload, and pass a function to `Tenant.Update`, which orders all compare-and-swaps. The function checks its inputs again, and the encoder validates the whole chain. The alternatives below were rejected by reasoning and not built.

| Question | Rejected | Chosen |
|-|-|-|
| A swap fails with an unknown outcome | Read back: the write can still land after the read. | The next swap is written even if it changes nothing, which invalidates the delayed one. |
| A restart keeps the ownership, so a paused old process could commit an upload that the new one swept | Check the garbage list at commit: entries leave it after deletion. | Every change records the stream epoch. The sweep's own commit fences the old process. |
| Orphan or unfinished upload? | An age threshold: any pause can exceed it. | Segments above the compacted txid and chunks of pending generations are never orphans. Merges and archives share a lock with the sweep. |
| Where does retention end? | The reader's clock: the backup of a dead cluster would expire while intact. | The owner stores a horizon, every 6 hours by default. |
| A pending snapshot loses its view in a failover | Always rebuild its base: a second full restore. | Only a fork rebuilds, because independence needs that txid. Others are superseded and restore through their parent. |

**Evidence.** The crash test kills the node at each store request of a workload of about 200 requests, with that request applied, dropped or delayed past the restart. 24 seeds passed. Afterwards every txid restores with the model's checksum, and the store holds exactly the referenced objects.

An idle tenant has one timer and no goroutine: 3.9 KB of heap each, measured with 2,500 tenants.

**Wrong guesses.**

- The first version answered any damage with a scrub of all retained history before it repaired. For a large tenant that leaves the latest point broken for as long as it takes to read 30 days. The scrub now reads the latest chain first and repairs at once.
- The driven-clock test first compared peak manifest sizes between 15-day windows, and failed (9.5, 13.1, 10.9, 14.1 KB). The size is a sawtooth whose period, set by archiving, is longer than the window. The test now bounds every hourly sample by 16 KiB, and compares mean bytes and object counts over whole generation cycles within 5% instead of peaks within 10%.
