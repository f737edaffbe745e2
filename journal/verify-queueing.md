# Verify on a saturated machine

At 08fbfc1, two of five finished `check-long` clusters on slow 4-core machines failed `liveness`, and all seven finished ones on 2 cores. For a minute, each `verify` of one busy tenant exceeded the client's timeout of 15 s, while the median of all calls was 5 to 6 s on 4 cores.

The logs had no timings, so a build that logged each phase ran seed 5 on four cores of a loaded machine. Of its first 82 checks:

| Phase | Median | Longest |
|-|-|-|
| Heal the manifest | 0.2 s | 6.2 s |
| Review the marks | 0 | 4.6 s |
| Read the tail | 0.2 s | 2.6 s |
| The same, with the wait for compaction | 0.4 s | 7.2 s |
| Restore two samples | 1.3 s | 8.2 s |
| Hash the live database | 1 ms | 0.8 s |
| Commit the result | 0.7 s | 4.7 s |
| Recover lost ranges | 0 | 2.3 s, and 14.8 s later in the run |
| Whole check | 3.0 s | 18.7 s |

Three waits added to the reads:

| Wait | Change |
|-|-|
| A call waited for the running check, often one whose client had left, and then for its own. With overlapping calls, a check of 10 s made them exceed 15 s | After 0.5 s in the queue a call starts its read-only scan. Its check uses a clean scan unless a repair began or the marks or the protection changed |
| The tail was read under the lock that compaction holds | It is read without the lock, and again under it only after a failure |
| While any damage mark existed, each check took the rewrite lock, which `compact` held for 7 to 15 s. Both failing tenants on 4 cores had damage | The lock is taken only if something can be recovered |

Two options were rejected without a trial. Giving a retry the result of the abandoned check would miss damage from between the two calls. Cancelling the abandoned check would let a client that always times out prevent every repair.

One run of each build, in the first 145 s. The machine's other load differed, so this is an indication only, and the changes were not measured separately.

| | Calls | Median | 90th percentile | Timeouts | Median write |
|-|-|-|-|-|-|
| Before | 69 | 3.0 s | 12.0 s | 4 | 0.18 s |
| After | 116 | 3.1 s | 6.1 s | 3 | 0.18 s |

A check that alone takes longer than the client's timeout still gives that client no answer. Such a client needs an asynchronous request.

## Fencing

The seven 2-core runs fenced 55 stream epochs for silence. For each, a process or network fault of the fenced node, or a kill of all nodes, overlapped the silence or ended at most 3 s before it. Nine stream epochs were failed over, each first during such a fault or within 5 s of it. The method would miss a false fencing that coincided with a fault.
