# Telling an unreadable object from an outage

## Problem

The client took every 5xx and truncated body for an outage. A store that checksums its own files never returns damaged bytes, so on such a store damage was never found: no other restore path, no repair. One flipped bit in MinIO 2025-01-20 gave:

| Damaged | GET | Range GET | HEAD, listing | Conditional PUT | Plain PUT | DELETE |
|-|-|-|-|-|-|-|
| Small object, or the start of a large one | 503 `SlowDownRead` | 206, no body | Normal | Works | Works | Works |
| Middle of a large object | 200, cut at that block | Works before the block | Normal | Works | Works | Works |
| Metadata | 500 | 500 | 500, omitted | 500 | Works | 500 |

## Options

| Evidence that the store works | Outcome |
|-|-|
| The error code | Not built. MinIO uses a throttling code, and a cut body has none. |
| Other requests of the client succeed | Not built. A restore may have no other request, and a throttled prefix looks the same. |
| An absent key next to the failing one answers | Not enough alone: a store can answer from its metadata while its data servers are down. |
| That, and a recently readable object answers | Chosen. Both use the method of the failing read. |

The verdict needs a score of 16: plus 1 for a round that passes after a failure, minus 2 for one that fails, and back to zero on any success of the read. If errors are independent with probability p, a step up has weight p(1 − p) ≤ 1/4, which gives about 10⁻⁹ for a false verdict. That is calculated; the tests run rates of 0.3 to 0.9. Requiring 16 consecutive passes instead would succeed in only 3% of attempts when 10% of all requests fail.

With 6 random errors in 92 GETs a verdict took 8.9 s of simulated time, and 0.3 s when repeated. On MinIO the five verdicts of one test added 18 s to it.

Wrong guess: control requests can share the retry budget, since each success repays it. With 100 unreadable objects the waiting retries took every token first, and calls timed out after 2 to 5 attempts. Control rounds have their own budget.

## A verdict can still be wrong

A store can lose part of its data servers for a minute, and an archived object can be restored. So the error differs by caller. Reads of referenced, immutable objects report damage, whose consequence is another restore path and a new generation. `GetValidated`, whose callers replace invalid objects, keeps `unavailable`, and they must handle `ErrUnreadable` explicitly. A register overwrites an unreadable copy only from a valid one that it read after taking the unreadable copy's ETag, so it cannot roll back a committed change.

## Rules in detail

MinIO and SeaweedFS answer every read of an object that is damaged on their disks with a 5xx or a truncated body. To tell that from an outage, the client follows each repeated failure of a read with a control round of two requests: one for an absent key next to the failing one, and one for an object that it read or wrote recently, or else finds in a listing. After a GET it also reads the first missing byte alone.

| Observation | Result |
|-|-|
| The read, also of that byte, fails for at least 3 s, and 16 control rounds pass; each failed round adds two | The object is unreadable. This takes about 4 s, and under 1 s when repeated within a minute. |
| `InvalidObjectState` (archived) | The object is unreadable at once |
| Control rounds fail too, or the store has no other object | An outage or throttling: `unavailable` |
| That byte is readable, as behind a proxy that cuts or withholds large responses | The read continues in smaller ranges, until it is complete or reaches an unreadable byte. If 128 responses bring less than 64 KiB, it fails with `unavailable` and the key. |
| That byte is readable, and a body stalls on an open connection | A slow link: `unavailable` if it times out |
| 429, any throttling code from S3 itself, one other than 503 `SlowDown` from another store, expired credentials or a skewed clock | Never counts against the object: `unavailable` |

If MinIO's metadata of an object is corrupt, it refuses conditional writes and deletion of that key. Only then does Bilberry send a PUT without a condition, to replace a register copy or to empty an object that is due for deletion.
