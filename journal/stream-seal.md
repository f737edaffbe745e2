# The seal

## Problem

Recovery must stop a writer that may still be running, publish the log's unshipped tail, and give every reader the same end of the epoch. Sealers can race with different tails, because copies of the log differ in unacknowledged entries.

## Options

These were decided by counterexample, not by measurement.

| Option | Assessment |
|-|-|
| Ship the tail as ordinary packs, then write an empty seal | Two sealers with different ends interleave their packs, and readers see a tail before its end is decided. |
| One seal that carries the tail, applied like a pack | A sealer that finds the seal of a crashed one must derive the same index from the packs before it. If one of them was damaged meanwhile, it derives another. |
| One seal that carries the tail and the resulting index | Chosen. Recording a seal is copying its index. It costs one index for each restart. |

A seal holds at most 48 MB of records. The rest goes to segments, by the writer's rules. Seals are never deleted, because a free slot would let a paused writer publish again. They are emptied instead ([safety review](safety-review.md)).

## Damage above the mark

Replicas keep the log from the stored index's shipped offset. The sealer therefore ships everything from the first damaged pack again, and puts the seal after the last proven slot. When loss is accepted and there is no log, it keeps the intact packs after the hole, and the missing transactions become a piece that names the lost pack.

A pack has separate checksums for data and directory. With one checksum, a flipped bit in the last pack would look like an interrupted upload, and the latest point would silently be an older one.

A torn object is replaced by If-Match only if the index, read afterwards, is still in the state that the replacer expects. Otherwise a paused writer could replace a recorded seal that was damaged later.

## Closed time

The seal's closed time is the maximum of the closed times of all packs seen, void ones included, and of all commit times. It uses no clock, so a sealer with a fast clock does not push later commit times into the future.

## Evidence

`TestSeededFaults` races two sealers against a writer that keeps flushing, with failed, torn, lost and late requests, clock steps and aborted bulk transactions. 3,000 seeds pass with the bulk threshold lowered to 32 KB, and 300 passed with the real one. `TestCrashAtEachRequest` cuts the node off at each write in turn. Three deliberate defects each fail a test: ignoring proofs, dropping a lagging tenant's closed-time exception, and collecting seals.

The first version of the seeded test hung on 4 of 20 seeds. It had paused the old writer's fsync and then waited for that writer to be fenced. A writer that cannot close time makes no request, so it never learns of the seal. Only the log replicas can tell an idle writer that it is fenced.

## Limits

Nothing proves the last pack until the next pack or the index does: about a second after the last commit, or at once with `FlushIndex`. If the store deletes it within that window, readers see the previous pack as the end. If a recovery also starts then, the seal takes that slot, and the old writer is stopped by its replicas and its next index write instead.
