# The fault campaign

Problem: show from outside that the guarantees hold, with a checker that cannot share a bug with the product, and show that the checker would notice if they did not.

## Design

- **Writes without a reply.** Every write inserts `(bilberry_txid() + 1, operation id)` into a ledger, and every reply and file returns the last six rows. A row stays true across forks and in-place restores, so any later observation decides an unknown outcome. The audit restores the txids that remain.
- **Expected content.** Forks and in-place restores make the states a tree. One depth-first replay with savepoints computes all of them, with no database copy.
- **Timestamps.** An answer is compared with the commit times of its txid and the next. That needs no clock, so it also works with skewed nodes.
- **Partitions.** A node advertises one URL, so one proxy serves all its peers. Network namespaces need root. The proxy finds the dialing process by `sock_diag` instead.

## Deliberate bugs

Each was compiled with `go build -overlay` from files outside the repository, and run as `bilberry check --binary BUILD` with the default seed.

| Bug | Change | First checker | Caught by |
|-|-|-|-|
| Publishing before upload | A pack counts as confirmed when submitted | caught | `restorable`: "txid 17 is not backed up" |
| Snapshot done early | Chunk uploads are not awaited | **missed** | 39 `damage_report`: a restore bypassed a missing chunk |
| Page dropped in a merge | The last composed patch is omitted | caught | 29 `damage_report`: the restore's checksum failed and it fell back to history |
| Early log trimming | Copies discard frames once durable, before shipping | **missed** | `liveness`: no copy could supply the tail, so recovery never ended |
| No fencing | Replicas and the owner ignore fences and seal notices | **missed** | 551 `txid_meaning`, 38 `linearizability` and others |
| Timestamp rounded down | The closed time is not checked | caught | 9 `timestamp` |

- The early snapshot was wrong for milliseconds. Now a restore follows every acknowledged snapshot, compaction and move, and a fault refuses the uploads of one kind of object for 4 s.
- The first trimming change removed only whole log files, which a short run rarely fills. The second also moved the log's start.
- The first fencing change left the seal notice, which stops an owner by itself; it passed even after the schedule gained an owner that is silenced past failover and kept from the store. The second removed the notice too. The second versions of these two bugs were not run against the first checker.

## Checks that were wrong

| Symptom | Cause | Replacement |
|-|-|-|
| Porcupine timed out after 60 s on 512 txids | It tried each subset of slow reads | A commit needs all reads of the previous txid, which excludes no valid order. Five histories now take 15 s of CPU together. |
| `verify` named a manifest copy that the checker had not damaged | `false_success` was active; it tears objects | A record copy may be reported only if a fault occurred since the previous verification, with at most one repair for each such request. |
| A node exited 44 ms after its full disk healed | The exit is observed after its cause | The exit must state `ENOSPC`, have status 1 and follow that node's fault within 5 s. |
| Unexplained txids and an illegal order in runs that ended before their audit | Only the audit observes some txids, and a vacuum's reply did not declare its txid | Such a run fails `coverage`; the reply now declares the txid. |

## The long campaign

The 32-core machine was shared with builds and benchmarks throughout.

| Attempt | Load average | Result |
|-|-|-|
| 8 clusters for 150 s | 140 to 180 | 18,106 restores. One `liveness` failure: a `verify` took over 10 s, and moves and false failovers kept interrupting it. |
| 8 clusters for 10 min | 130 to 290 | Wrong guess: the cost would stay flat. The median restore went from 1.2 s to over 5 s as forks and generations accumulated. Four clusters failed `liveness` after 640 s, with nodes fencing each other under the 0.7 s `suspect_timeout`. Interrupted. |
| 32 clusters for 2 min, 8 at a time | 260 to 400 | The emulators did not answer for 15 s, so five clusters failed `liveness` and three of them `restorable`. Interrupted. |
| 12 clusters for 2 min, 4 at a time | 140 to 250 | Seeds 1 to 8 passed, with 536 process and network faults, 83,845 acknowledged writes, 35,493 checked restores of 576 tenants (13,013 also compared with an export's bytes) and 7,897 timestamp answers. The other four were interrupted for lack of time. |

No judged history of an unmodified build had a lost write, a stale read or a wrong restore. CPU starvation is the likely cause of the `liveness` failures, but that is not proved. One guess to test: up to four parallel attempts of each slow request keep a saturated store saturated.

## Product findings

None breaks a promise.

- Some transient failures reach clients as `internal` instead of a retryable code: a move, fork or snapshot whose node is fenced meanwhile, and `ENOSPC` during a download, snapshot or in-place restore.
- `compact` twice returned `internal` because its inputs were no longer current, instead of planning again.

## Review of the changed checks

By a reviewer who wrote neither the checker nor the product.

| Change | Verdict |
|-|-|
| A commit needs all reads of the previous txid | Equivalent. The earlier model rejected a read after the next commit too, only later in the search. |
| Two reads for each txid | Equivalent. A read of txid n fits if it ends after commit n and starts before commit n + 1, so the first end and the last start imply the rest. `content` and the real-time order check still see every read. |
| `verify` may name a record copy | **Weaker, now tightened.** Any fault excused any record, and some fault is nearly always active, so a corrupt read taken for damage passed. Now the fault must be `partial` or `false_success`, the code `object_corrupt`, and the key the tenant's manifest or name, or a stream index. An unanswered `verify` explains a repair only with such a cause. Four invalid histories that used to pass now fail, and the default check passes. With `--cluster` the fault is not required. |
| A node may exit with `ENOSPC` | As strict. It allows 5 s more, but the earlier rule accepted any cause. Neither version tells a refusal to start from the exit of a running node. |
| No audit fails `coverage` | Stricter. The audit is recorded only when it completes, so an unexplained txid is skipped only in a run that fails anyway. |
| A vacuum's reply declares its txid | As strict. The txid must still be explained by a request. |
| 32 clusters for 2 min instead of 8 for 10 min | **Weaker, and not allowed after a failure.** It dropped the accumulated forks and generations with which the run failed, and a fifth of the minimum writes. The failed configuration is back unchanged as `make check-endurance`, and the minimum is 160,000 writes again. See [the final check](#the-final-check). |

**Starvation is not the whole explanation.** No log of the failed runs survived, so this comes from the code and a simulation.

- The guess above was right: hedges kept a store saturated after the cause had ended. See [A saturated store](store-retries.md#a-saturated-store). That fits emulators that did not answer for 15 s, and it is fixed. That it caused those failures is not proved.
- No state was found that sustains false fencing: a replica counts its own ticks, needs a second member's agreement, and starts afresh in each epoch. Nothing damps it either. While scheduling delays exceed `suspect_timeout`, each fence reloads the node's tenants and cancels a running `verify`, which keeps no progress.
- The growth of the median restore from 1.2 s to 5 s is unexplained, because the machine's load rose with it.

## Power loss

The first run on separate virtual machines, with six servers and lost unsynced writes, passed at commit cc1e717: 20 faults, 93,783 writes and 9,756 restores. It showed two minor faults, both fixed:

- An empty tenant directory left by power loss was retried forever.
- An unfinished name binding was reported as damage.

## An acceptance test from the interface alone

- After a fork failed with `object_corrupt`, `verify` answered `ok`, because the failure had already started the repair. Now the next `verify` reports that damage once.
- A single node that was killed and lost its disk waited, as designed, but did not name `accept-loss`. Now it does.

## The final check

At commit 0efb934, with the flags and seeds of `make/check.mk` and the clusters spread over virtual machines that ran nothing else. [A later entry](simulation-campaigns.md) has the counts.

- **`check-long` and `check-endurance` passed at the first attempt.** Endurance had 8 cores for each cluster, twice what the target asks for. The hedge fix and the idle machines came together, so this does not show which one ended the earlier failures.
- **Restores slow down a little as history accumulates.** A cluster's median went from 44 to 67 ms in the first minute to 64 to 115 ms in the tenth. The earlier 1.2 s and 5 s were therefore mostly load.
- **The power-loss run failed `restorable` 13 times.** Downloads, a fork and a point query got `not_backed_up` for a time at or before a `backup_time` that a client had seen. A tenant inherits its closed time from its former owner, whose clock was up to 135 s ahead of the new one's. Status and restore used the inherited time, but the API's wait for publication used only the new stream's. It now uses the same maximum (acedc47). The regression test fails without that change. No local campaign could find this, because its nodes share a clock.
- **A mistake in the test script** left all nodes down for 170 s after that run's last power loss, so its last 80 s of load met no node. They recovered once started.
- **The power-loss run passed at acedc47**, repeated once with the same seed, flags and faults. The two long campaigns were not repeated.

## Repeating the long campaign on the final service code

Each of the 32 seeds had its own 4-core machine.

At `e56a520`, 29 seeds passed. Seed 19 did not start: a port was taken, on a machine whose ephemeral range overlaps the ports that `dev` chooses. A 330 s limit of ours ended seed 16 in its last check. Seed 25 failed `liveness` through a fault of the checker: four attempts in a row went to the permanently paused node, while the tenant committed and published through the others. A retry now avoids the previous node. An independent review of the history and the change agreed on the cause, and found the check as strict.

At `dc77b30`, with that change, 30 seeds passed, those three included. Seed 13 was still running after six minutes and was stopped without a verdict. **Seed 26 failed `damage_report`.** A tenant listed two repair generations at 24.6 s, where the judge allowed none. The history and logs were not saved.

## Seed 26

The object that this seed deletes at 17 s is always a manifest copy. That ruled out the first guess, a shared pack. The second, a transient error taken for damage, has no path in the code that we could find.

This sequence gives the same symptom:

1. `verify` heals the copy and commits a repair generation.
2. A move closes the tenant while the repair's snapshot is pending. The call returns `not_owner`, and the entry node repeats it.
3. The new owner has no snapshot view, so it supersedes the generation with a second repair.
4. The repeated call finds nothing and answers `ok: true`.

Step 2 is a race. A test that holds the snapshot back during a move got two repairs and `ok: true` in 30 of 159 runs, and `unavailable` in the others. Without the original history, that match is the evidence: ten repeats of the seed, four of them shortened and with 25 times the move rate, did not hit the race.

Both sides were wrong. The service kept findings only in memory, so any interruption lost them; they are now in the manifest from before their repair until a call reports them. The judge counted a superseded repair and its replacement as two; see [Overlapping damage](overlapping-damage.md).

**Three of those ten repeats failed for another reason.** A download of a new tenant's txid 0 got `not_backed_up` while its node could not upload packs. The manifest publishes that txid, but the API also waited for a pack that names the tenant. The clock-skew failure above had the same cause, a second computation of the published position, and its fix had only aligned the two. Now there is one function.

## Liveness of verify

Seeds 301 to 364 ran at bbfebc2 on 4-core machines. 57 passed, and one was stopped without a verdict in its last phase. **Six failed `liveness`**, all on machines that used about twice the CPU time of the others for the same load. The logs were kept. No node was stuck: for a minute, each required `verify` of one or two tenants exceeded the client's timeout of 15 s. That resembles the early failures on the overloaded machine.

A profile was flat: restore processes 30%, nodes 35%, the checker 16%, the emulator 12%. But three properties of `verify` turned slowness into no progress:

| Cause | Change | Effect |
|-|-|-|
| A call cancelled the background check, and then ended with its client | The check outlives the client | A client that always times out no longer prevents the repair |
| Concurrent calls each ran a whole check, in turn | Calls that wait share the next check. Joining the running one could miss damage from before the call | 11 calls take 2 checks |
| The parts of a check ran in sequence | Tail, snapshots, segments and restores run concurrently for a client | 27 round trips to 12, for 90 generations |
| | So do the three records and the two restores | 12 to 8 |

The timeout and the workload were not changed. No slow machine was available again, so fewer cores stood in for one. They are slower: the median write took 0.3 s on three cores, against 0.05 to 0.3 s in the failed runs.

| Cores | Before | After |
|-|-|-|
| 3 | 2 of 2 runs failed `liveness` | 0 of 3 did. One passed; two failed `coverage` with 53 and 58 of 63 faults |
| 2 | 20 of 20 | 20 of 20 at 12 round trips, and 4 of 4 at 8 |

On two cores the busiest node is also fenced repeatedly under the checker's `suspect_timeout` of 0.7 s, and each fence ends the check. Nothing damps that yet.

## A tenant whose database is lost too

With a damaged latest point and no local files, a live tenant retried forever and listed no loss. After a failover it had no owner, so even its intact points could not be forked.

| Option | Verdict |
|-|-|
| Claim it at once, without files | Rejected: the failed node may return with the only copy |
| Make the loss final | Rejected: an object or a disk can return |
| Hold the position, list the loss, and claim only after `accept-loss` | Chosen; see [Maintenance](../docs/operate/maintenance.md#when-the-database-is-lost-too) |

An independent review of that change reproduced eight faults, all fixed with tests. One was a regression that lost data: a damaged local page outside a pending repair's view cancelled the repair and deleted the intact view. Three others also lost data or deleted an only copy: one `EMFILE` during a repair, the drain or failover of a deleted tenant under repair, and a disk that returned after `accept-loss`. A second review found that a scrub skipped the generations of an archive that was replaced and collected meanwhile.

## The final check with overlapping damage

An independent tester ran `check-long`, `check-endurance` and a six-server run with 27 faults. Each local cluster had 8 cores, so these runs say nothing about the slow 4-core machines above.

At 9d06a0f, 39 of 41 passed.

| Failure | Cause | Fix |
|-|-|-|
| Endurance seed 4, `linearizability`: an export returned txid 8463 after a `commit_txid` of 8464 | A commit entered the log before it became visible. If its writer was descheduled in between, the txid could be durable, reported and even published while readers still got the previous one. It was not acknowledged yet | Readers and checkpoints wait for that interval. Capping `commit_txid` would have left the backup ahead of readers. A transaction takes 63 to 69 µs, against 60 to 68 before |
| Long seed 21, `coverage`: 3,675 of 3,777 restores | Damage destroyed a `VACUUM` that no client had observed. The judge then had no expected content for the tenant or its forks, and skipped 925 comparisons silently | The checker restores unexplained txids before it damages data, derives an acknowledged `VACUUM`, and reports what it still skips |

The second fault had hidden 6.6% and 13.9% of the two campaigns' restores from `content`, and affected every earlier campaign with damage. Their counts included only compared restores. An independent review found the changed checker at least as strict. The added restores, about 160 to 330 for each seed, count towards the minimum. It also found that one unanswered `VACUUM` can explain several txids; that is stated in the guarantees and not fixed.

**At 427dbc8, all 41 passed**, with the same seeds, flags and fault plan, and no comparison was skipped. The race had appeared once in 41 runs, so its regression test is better evidence than this pass.

At 9d06a0f the default check caught each of the six planted bugs on seed 1. Early log trimming shows only as a recovery that never ends. An early snapshot and a dropped page show only through the service's warning that it bypassed them.
