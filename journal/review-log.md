# Review of the log, the stream and the accepted loss

## Reproduced and fixed

| Fault | Fix |
|-|-|
| One damaged frame made the log forget the tenant's earlier records, and a restart forgot the rest of that log for every tenant. A gap did the same, and broke relocation. | A tenant's index may lack txids. The scan continues at the next valid frame. |
| A shortage of file descriptors during a load dropped all of a tenant's records. | `TruncateAt` returns the error. |
| After a rollback of the owner's disk, only a damaged pack could confirm the log's last records, so they were dropped as void. The simulation found it in 3 of 4,000 seeds. | The epoch's seal confirms a record by its offset. Compaction uses a log that holds only the start of a batch. |
| The quarantine took the owner's records below the seal out of reach of a repair. | They are copied back. |
| A rebuilt index forgot earlier losses, and a loss began above a lost pack. Late copies were then discarded. | An emptied seal keeps its loss, a missing seal counts as one, and the loss begins at the pack. |
| A reader closed times of a sealed stream that the store's clock had not reached. A node that starts alone follows that clock. The test covers the reader's bound only. | The store's time is a third bound. |

## Which records survive missing txids

A record counts if the store confirms it or a later one. So keeping records below missing txids needs proof that they are of the same history. Within one epoch they are. Across epochs, the attach entry now states how far the earlier records were confirmed.

Wrong guess: that a txid would do. If the log in between is lost, a void record has the same txid, which a new test showed at once. The entry states the commit time instead.

## Refuted by reading

- No commit contradicts a seal's closed time: the next epoch, a claim and a move all start above it.
- The loss of a failure domain or a rolling restart does not block a recovery, because a running owner verifies a restarted member within a round trip.
- The replaced tests are as strict, except where the new quorum rule waits on purpose.

## What remains

- Without replicas, damage that zeroes a frame or hits its size field looks like a torn write if that frame is above the recorded end: the last 20 ms before a crash, or second before a power loss. Closing that costs a second fsync for each commit.
- A relocated record, or one whose seal is damaged or emptied, cannot be confirmed by offset.
- If a pack below the index's mark is lost and `accept-loss` runs without the owner's disk, the later txids are retired.
- If most machines' clocks step back by over 5 s while a stream is sealed, a commit can precede a time that `bilberry restore` has resolved.
