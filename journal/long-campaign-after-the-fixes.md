# The long campaign after the fixes

All 32 clusters of `make check-long CHECK_FLAGS="--concurrency 4"` passed on `a96a425`, in the [final check](final-check-after-the-fixes.md). That gives each cluster 8 cores; eight simulation seeds at low priority and another test ran beside them. The run took 33 minutes, and had 448,626 acknowledged writes, 263,547 restores equal to the replayed SQL, 2,554 process and network faults, and 389 damaged objects. Two small fixes, n2761 and n2762, came later.

With the default of 4 cores for each cluster it failed on the earlier commits below, and was not tried again. No judged history had a lost write or wrong content.

| Run | Result |
|-|-|
| `b3912ba`, eight clusters at a time beside other work, at a load above 250; interrupted | All seven judged clusters timed out in `verify` and missed their coverage. One showed [s11](bugs/s11-published-point-called-not-backed-up.md). |
| `6c2304e`, eight clusters on an idle machine; interrupted after 10 minutes | Two were judged. They missed only their coverage, with 31 and 59 of 77 faults. |
| `59e7aa3`, three clusters with the same flags, beside the next row's | All failed: one by s11, one with 76 of 77 faults, and one by the slow `verify` below. |
| `ad6a748`, three clusters | Two passed. One reported the same damage again after `verify`. |

In the last two runs the median `verify` took 1.9 s and 1.8 s, a fork 2.5 s and 1.2 s, and an in-place restore 2.1 s and 1.2 s.

## Why it failed

In the failed runs, every `verify` of a busy tenant exceeded the client's 15 s for a minute, or the schedule fell behind. These runs had the campaign's flags, beside other work on 32 cores:

| Build | Seeds | Load | Result |
|-|-|-|-|
| `ad6a748` | 3, 4 | 50 to 100 | Passed, in 187 and 241 s |
| `e2624c4`, at the same time | 3, 4 | 50 to 100 | Passed, in 190 and 256 s |
| `e2624c4` on 16 of the cores | 1 to 4 | 90 to 150 | Each cluster got about 3 cores. All missed their coverage, and two timed out in `verify`. |
| With s20; interrupted | 1 to 4 | 75 to 180 | The two judged clusters failed `liveness` and `coverage`. |
| With s21; interrupted | 1, 2 | 150 to 550 | The judged cluster failed both. |
| With both | 1, 2 | 50 to 65 | Passed, in 198 and 229 s. The median `verify` took 0.3 s. |
| With both; interrupted | 3 to 6 | 40 to 140 | Seed 4, the only one judged, still timed out in `verify` of a busy tenant with a damaged segment. Its median status call took 0.25 s, and its median `verify` 6 s. |

- **The checker queued on one mutex** with eight clusters in one process: [s20](bugs/s20-checker-queues-on-one-mutex.md). `ad6a748` passed 15 of 16 clusters with one 8-core machine for each. The default concurrency gives a cluster 4 cores, while the [manual](../docs/internals/testing.md#checker) asks for 8.
- **The first suspects were wrong.** Goroutine dumps of the third run, every 3 s, held 1,169 running `verify` calls. About 2 were in the search of packs ([n104](bugs/n104-packs-deleted-after-their-segment-is-lost.md)), and 6 in the review of marks. Tenants without damage timed out too.
- **`verify` waited for a starved store.** Of those calls, 427 were in the search for damage, 326 committed their result, 208 checked records, and 147 waited for an earlier check. Format 3 has made that sequence longer, and [s21](bugs/s21-verify-waits-for-the-manifest-before-it-reads.md) overlaps two of its parts. Its gain was not measured by itself.

## On an idle machine

| Build | Clusters at a time | Result |
|-|-|-|
| `e51733a`; interrupted after 5 minutes | 8, at a load of 210 | All six judged clusters timed out in `verify` and missed their coverage, three of them within 215 s. |
| `ad6a748` with s20; interrupted after 215 s | 8, at a load of 210 | None had ended. The six that logged their progress had 3 to 40 of 77 faults. |
| `be53a1e`, seeds 1 to 8 | 4 | All passed, with 63,578 restores and 641 faults. |

In the first 190 s of the first two runs, the median `verify` took 5.7 s in both, and 41 of 598 and 37 of 614 reached the client's timeout. So `verify` is as slow in both on a starved machine. One short run does not show whether a whole minute of timeouts has become more likely.
