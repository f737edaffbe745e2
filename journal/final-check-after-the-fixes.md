# The final check after the fixes

A model that wrote none of the code ran these checks from clean clones, on one shared machine with 32 cores. It changed no limit, timing, workload or seed. Fixes were still arriving, so each row names its commit. `4175023` is the last that changes the product.

| Check | Commit | Result |
|-|-|-|
| Simulation, seeds 800,001 to 810,000 | 3,000 on `9fbc179`, 2,000 on `bd0bc8f`, 500 on `5f8637d`, 2,000 on `a96a425`, 2,500 on `4175023` | None failed. The aim of 20,000 was not reached. |
| The [long campaign](long-campaign-after-the-fixes.md), four clusters at a time | `a96a425` | All 32 passed |
| The check of a client record, with new seeds | 6 on `9fbc179`, 4 on `bd0bc8f`, 4 on `4175023` | No violation, apart from n206 |
| `make test-upgrade`, from `8b00272` and `ad6a748`; `go test ./test/compatibility` | `9fbc179`, `4175023` | Passed |

## The testers' scripts

These scripts show each bug on real processes, and are not in the repository. About 215 runs, of 161 earlier scripts and the modes of the latest ones, were made on `9fbc179` and again on `bd0bc8f`. They ran once more on `4175023`, except e407, which takes 17 minutes. These did not pass:

| Scripts | Reason |
|-|-|
| e104, n2291, n2643, n2661, n2662, n2681, n2683, n2722, n2743 | Known issues. So is e134, a race that shows e104 and failed two of three runs. |
| o15 | Known issue j18. It times commits on two cores that other work shared. It failed four of six runs, and two of four on `ad6a748`. |
| n2721, s232 | Both failed on `bd0bc8f`. n2721 passes on `4175023`, as does s232 with a slow store. With paused peers, s232 is a known issue. |
| A failover while listings or node records fail | It [waits by design](failover-in-a-partial-store-outage.md) |
| d35, m3 | No verdict: the packs now repair their lost segment. Copies that delete the packs too fail on `8b00272`, and pass. |
| e601 | No verdict: the replicas now repair its lost pack. A copy with no replicas, a clean stop and a shortage of at most 2 s fails on `ad6a748`, and passes. A copy with a crash instead was wrong: its control failed too. |
| e101, e129, one mode of n2601 | No verdict on `9fbc179`. The proxy of e101 was too slow beside 45,000 sockets, a restart of e129 took 10.3 s at a load of 160, and n2601 started an earlier release too late for a new cluster. They pass in a network namespace, at a load of 45, and with that release started first. |

In the copy of e601, a tenant got its owner 14 s after `accept-loss` had sealed the log. That delay was not investigated.

## The check of a client record

An independent tester's checker records every request and reply of four nodes under process, link, disk and store faults. It caught all 36 errors planted in one of the new records. Its author added four exceptions after false alarms:

| Exception | Verdict |
|-|-|
| A write joins a transaction within 10 s of any process or link fault (n206) | Wider than the known issue. It applied three times, each time with the refusing node cut off, so each was n206. |
| `protected` is false after `verify` has healed a copy of a record | Right, as a repair has begun, but it has no time limit. It applied to two tenants, for at most 26 s under faults. |
| A move gives `not_found` after any removal | Wider than a target that has yet to register. No run needed it. |
| The status of a deleted fork does not show that it is permanent | Right: a tombstone has no expiry |

It does not check P5, P9 and P12, the limits under overload, availability during a fault, verification schedules, hydration, the drivers, TLS, the console, imports, the operator's commands other than restore, drain and removal, or compatibility. It checks P8, the damage reports and fork expiry in part, and accepts any reported loss in a family with damaged objects. It has no clock fault, disk error, power loss or damaged pack.

## Changes to tests and promises since `1dfe688`

Every removed or altered line was read, as in the [earlier reviews](strictness-review.md).

| Change | Verdict |
|-|-|
| `listAfterLossOfFormerRecords` made every holder one of format 3, and restarted its owner | Weakened: the former case no longer ran. Both run now, and pass. |
| The expected failures of n2153, n2392, n2412, n2415 and n2721 are assertions | As strict or stricter |
| The query of a damaged page may succeed (s230) | Right: it then needs exact rows and a logged rebuild |
| A test refuses a script instead of one `RELEASE`, and another refuses the fallback bound too | Right: each follows a fix, and the former fault has its own test |
| The manual lets a full disk end a tenant's later read transactions | Narrower than "reads continue". It is the cost of n2392, and n2681 lists the needless case. |

The README's known issues, the expected failures and the open files in `bugs/` have the same ids.
