# Review of layers, the page reader and past SQL

The layer codec, the page reader, its cache, compaction, the damage extents, past SQL and the format gate were read against P2, P4, P8, P11 and P12. No path to a wrong page or point was found. Every cache key is an immutable object, a tenant's txid range or a database checksum. Every plan is checked against the target's checksum before its first page. Capture writes an image for each page that a transaction adds, so regrowth never exposes truncated content.

## Fixed

| Finding | Change |
|-|-|
| `GET /point` and past SQL read the store without a limit. One token had read 4.8 GB in 10 s. | Each share has 32 MiB/s for the first and 256 MiB/s for the second. Forks and restores use neither, so a flood does not delay them. |
| Each resolution read its layer's index again. | It shares the index and the position with the page reader: 3 reads instead of 8 for four calls. |
| Past SQL on history of the previous release could queue 32 full restores of one tenant in the budget that claims use. | They take the share's one slot for large restores first. |
| A point that needed a full restore cancelled the read of its snapshot's index, and every other point that waited for that index got the same answer. | A failure cancels no other index. |
| The proof for retired sparse files accepted pages that a fork read through an unpinned source, which the full proof refuses. | Such a fork takes the full proof. This was found by reading, and has no test. |

Three tests had lost strictness. Nothing showed that a layer which differs from its input is refused. The lost range was no longer checked with truncations. The golden manifest no longer had a `history` section; it has one again, and the previous release encodes the same bytes. A second page reader that only tests used is removed.

## The cost of long generations

`BenchmarkRestoreAtReplayBudget` at 256 MiB, 2.9 million transactions, took about 6 s of CPU a restore. 56% of that was the copy of the page for each patch. The load average was 120 to 190, so wall times say little.

| Attempt | Result |
|-|-|
| Apply patches in place, saving only the bytes that move | It avoids that copy for the benchmark's patches of one literal. Real patches have many operations and are then parsed twice. Best of four, in place against the present code: `oltp` 371 against 368 ns, `append` 430 against 317, `indexed` 570 against 465. Not kept. |
| An image for each worker instead of one for four, since only 8 ranges replay at once | 3.2 s against 2.7 s, without idle cores, for 192 MiB more at most. Not kept; it is worth a run on an idle machine. |

A smaller `layerBudgetFactor` would shorten that restore, and miss the target for retained bytes. It is unchanged.

Listing the pages of a range inside a merged layer now has 24 requests in flight instead of 8. For 470 MiB, that lowers the store's share from about 1.5 s to 0.5 s (calculated). It still reads nearly the whole layer.

## Left

- A damaged run block loses every txid from its first patch to the next snapshot, unless it holds only a hot page with a later image. After a final merge its first patch is near the start of the layer. With the longer generations, one flipped bit therefore costs several times as much history as before. Statements that need only other pages still work.
- `lost` errs only on the long side: after a truncation, and between two damaged blocks of one layer.
- Each txid in the pack tail has its own transposed copy in the cache, so past SQL at many of them evicts other tenants' indexes. The rate limit bounds how fast.
- The format gate counts a draining node of the previous release as stopped if it misses one probe.
