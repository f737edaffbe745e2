# Review of the tests, rules and promises that fixes changed

A second reader, a model that wrote none of the fixes, read each change from `ad6a748` to `09f2b09` that removes or alters a line of a test, a helper, a checker, a simulation rule or a promise. Changes of signatures, versions and request counts, and those that only add strictness, are not listed.

| Change | Verdict | Result |
|-|-|-|
| The simulation excused an error that names an intact stream index, after both copies of a manifest were rolled back or lost | Weakened: the witness must undo that | Removed. Seeds 1 to 600 of `a75b9e5` did not need it. |
| Every process of a test cluster may take 52 s to stop, not 20 s | Weakened for stops without a running request | `bilberry dev` shares the constant, so it stays. `TestNodeWithoutRunningRequestsStopsWithin20Seconds` has the old limit, also in partitions. |
| `createRepairWithoutSource` allowed 3 minutes for a repair to start, not 1 s | Weakened beyond the added manifest writes | Now 2 s, with no failure in 40 runs. With 1 s, 3 of 40 failed. |
| `drainOtherNodes` accepted a refused drain | Weakened | It requires success again. Two call sites where no other replica exists accept the refusal. |
| A store reader's `timestamp_uncertain` may lack `to_txid` | Right: it cannot know unpublished commits | The error must now give that reason. |
| The simulation excuses an answered time that a wrong clock later gives to another commit, if it is then refused | Within the published limit of P3; seed 288 of `a75b9e5` needs it | P3 had dropped that limit, and states it again. |
| It excuses a pack that a returning former owner repairs, and a time after an accepted loss of the last txid | Right: each needs evidence and has a negative test | Kept, although 600 seeds needed neither |
| Timestamps are refused during a forward step of the store's clock, and no longer exact | Right, and a cost: a pause of every node gives the same readings | Kept. The old assertion failed 4 of 4 runs. |
| Standby tests run without scheduled verification | Right: the hourly audit met a count of requests in 1 of 60 runs | Kept |
| Tests of a lost segment or pack also delete its packs or refuse its upload; undo tests damage after the restore | Right: the old fault is now repaired | Kept |
| The test of dial pacing, a check of a database's path, two of `pending_name`, and the ban on reads by an in-place restore are gone; a future `backup_time` is refused | Right: each follows a fix, and has a replacement | Kept |
| The documents add limits to a stop, an uncertain commit, a token's poll and an idle stream | Narrower than the earlier wording; each is the cost or the bound of a fix | The bound of a stop is kept. The others are [s70](bugs/s70-uncertain-commit-needs-the-store-in-format-1.md), [s42](bugs/s42-poll-needed-the-owner.md) and [s40](bugs/s40-idle-stream-after-several-owners.md). |
| The 14 known contradictions between documents | 13 were gone | The glossary still said that a shared fork takes no snapshot. Corrected. |

Of the expected failures that existed then, these show only part of their README entry:

| Entry | Not shown |
|-|-|
| j9 | A replica that was paused too, or runs an earlier release |
| j18 | The delay itself. The test shows one cause, and `make test-overload` measures it. |
| n206 | A delayed request, and a balancer |

## Later changes

Another second reader read these.

| Change | Verdict | Result |
|-|-|-|
| [s20](bugs/s20-checker-queues-on-one-mutex.md): the checker reuses its SQLite connections | As strict. `DETACH` drops a file's pages and schema, the main database stays empty, and any error closes the connection. | Kept. The former and the new code inspected 30,000 intact, altered and truncated files in turn, at one path. They agreed on each hash and ledger, and rejected the same 9,593. |
| [s12](bugs/s12-three-tests-raced-their-setup.md): after any repeated request, the start-up check could leave all its objects | Weakened beyond the race: one late attempt brings back one key | It may leave one key for each repeated request |
| s12: the store refuses a seal until a pack is deleted, and a test waits for MinIO's region | Right: each orders the setup, and changes no assertion | Kept |

A third reader read every removed or altered line since `09f2b09`.

| Change | Verdict | Result |
|-|-|-|
| [s14](bugs/s14-rollback-test-raced-a-repair.md): the rollback follows the failover by 30 s | Weakened: a marker that is written late would pass | The markers must exist before the wait |
| `member_connection_test.go` replaces the expected failure of n1504 | Stricter, but no case replaced the process during the watch, as the old test did | That case is back, and an earlier release has an expected failure |
| The test of an unread `ROLLBACK` (n206) asserts its result, with a body of 128 KiB | Stricter, but the body of 8 KiB was dropped | It is back |
| The probe of an alias comes from a node of format 3, not 2 | Weakened for format 2 | It runs for both |
| Two tests of names need more faults to reach their state, and a failover cannot seal before a pack is deleted | Right: each follows a fix or orders the setup | Kept |
| The simulation no longer excuses an error that names an intact index; n301 and e602 are asserted | Stricter | Kept |

The expected failures of n1504 and n1873 show the check of a reply, not a whole recovery. That of n206 has no node of an earlier release.

The scripts of e101, e107 and e108 often fail in their setup: their proxy polls about 660 blocked connections every 5 ms, and starves. They pass if it polls every 0.5 s. A second reader confirmed that, and saw the changed scripts fail on `ad6a748` in 12 of 13 runs.

## From the third release to `1dfe688`

A fourth reader read every removed or altered line of the tests, helpers and make files of `ad6a748`, every change to the existing files of the simulation and the checker, and the new exemptions and paths of the judge and the oracle. The CI script, the lint configuration and the alert tests had not changed.

| Change | Verdict | Result |
|-|-|-|
| `make test-upgrade` started from the third release instead of the second | Weakened: the upgrade from the second is promised too | It runs from both, and passes |
| A retired file with one flipped byte had to fail its verification, with any error | Weakened: other damage would pass | The test flips the byte back, and the file must verify |
| The simulation accepted `timestamp_uncertain` without `to_txid` from a node too | Weakened: only a reader of the store needs that | A node must name it. Seeds 1 to 200 pass. |
| After an index rollback and a crash, the simulation waited 10 to 30 s, not 0 to 30 s | Weakened: the node seldom returned before another had acted | Both ranges are drawn. 140 seeds pass with this fault always enabled and waits below 10 s. |
| [j19](bugs/j19-restore-exhausts-ports.md) deleted the test of dial pacing | Right: the code is gone, and the read limit has a test of the same scope | The manual still described the pacing. Corrected. |
| [s192](bugs/s192-outage-test-starts-before-the-witness.md) starts an outage at the source's confirmed write | Right: the assertions are unchanged, and the earlier moment is e104, which has tests | Kept |
| s160 and n2452 let the oracle count more copies | Right: each has a test in both directions | Kept |
| The checker's rule on log retention excuses other faults than before | Stricter. An external fault already overlapped every interval. | Kept |

The same reader compared the manual with each promise and contradiction of the third release.

| Statement | Verdict | Result |
|-|-|-|
| P3 excepted the backlog of an outage | An added limit | Removed, and listed as [n2581](bugs/n2581-outage-seconds-restore-late.md) |
| A stop gave some calls `query_timeout` or 30 minutes | An added limit | Listed as [n2582](bugs/n2582-stop-bounds-some-calls.md) |
| A restart of an owner whose replica is gone needed `node remove` | Untrue of a clean restart, as `TestOneFailureDuringMaintenanceNeedsNoOperator` shows. After a crash it is the wait that P6 always had. | The promise has its former wording |
| Writes fail after "any other" error that rolls back | It read as an exception for timeouts and unreadable pages, which the code does not make | Corrected |
| The pages stated e104, s41, s43 and s70 as behaviour | Bugs, not limits | They link to the known issues |
| P6 excepts absent pages, and P10 says when a shared fork takes a snapshot | The first limit was published, and no node can read a page that it lacks. The second is the stronger statement. | Kept |
| A full restore takes time by its size, SeaweedFS has its own order of names, and the first release calls a later version corrupt | The first and the last cannot be otherwise. Both orders were published, so either change would break a documented one. | Kept |
