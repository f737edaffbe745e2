# Two-copy register

## Problem

Manifests and stream indexes are overwritten in place. A store can make a truncated object visible, lose an object, or apply a write long after it failed. With one copy, one torn manifest loses a tenant's history.

## Options

| Option | Outcome |
|-|-|
| One create-only object per revision | Not built. The newest revision must be found by listing or probing, a lost newest object looks like the end, and collecting old revisions removes the fence against a paused writer. |
| Two copies written in parallel | Not built. Both can be torn at once, and two racing writers can each win one copy. |
| Two copies written in order | Chosen. A change costs two sequential PUTs, and a read two parallel GETs. [Later](register-overwrite-proof.md) a change gained a read. |

Each change has a random nonce, so that a writer recognises its own write and two writers with equal data cannot both win. The cost is that repeating a failed `Swap` can conflict with its own earlier call.

## What the simulation found

`TestSimulatedWritersAgree` runs four writers in simulated time with lost responses and delayed writes, and either torn writes or the repeated loss of one copy. A quarter of the seeds accept `If-Match` on an absent key, as MinIO does. Removing one rule at a time shows that each is needed:

| Rule removed | Failing seeds of 2,000 |
|-|-|
| Copy 1 wins when revisions are equal | 154 |
| Make the copies equal before a change | 249 |
| Read again after seeing an irregular state | 171 |

Wrong guess: that seeing the same two invalid ETags twice proves that both copies are damaged. It passed 500 seeds and failed 12 of 30,000. Writes torn to zero bytes all have one ETag, so a slow reader saw copy 0 torn, then copy 1, then both again, although they were never torn together in any seed. No data was lost, but the reader reported corruption. That verdict now needs the same state in all 8 rounds of a read, and 200,000 seeds pass. It remains probabilistic, because two objects cannot be read atomically.

## Limits

- A truncated copy 0 with no copy 1 reads as not found. Otherwise a crash during creation would block the key for good. A register whose copies are damaged in exactly that way is indistinguishable from it.
- On MinIO a paused writer can recreate a register whose copies were both deleted, so a register that fences a writer must not be deleted.
