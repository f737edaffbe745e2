# The independent check of this release

Someone who wrote none of the code listed the promises, read the two judges, and ran three campaigns. No limit, timing, workload or seed was changed after a failure.

## Method

| Campaign | Content |
|-|-|
| Separate machines | `bilberry check --cluster --seed 7001 --duration 5m --tenants 16 --write-rate 200 --restore-rate 27`. Six nodes in three failure domains, the emulator (profile `s3`) and the checker each had their own virtual machine. |
| Local clusters | The flags of `make check-long`, seeds 7101 to 7116, each on its own 8-core machine |
| Simulation | Seeds 1 to 20,000, and seeds 1 to 200 in variants 1 to 15, in the replaying build with `-seed-timeout 60s` |

The separate machines had 21 faults, some overlapping: 8 power losses that dropped unsynced writes (one of all six nodes), 6 partitions (one in a single direction, one of all nodes from the store), 4 pauses, 2 slow disks, and one machine destroyed for good, with five more faults after it. No operator command ran.

Small tenants take the sparse and standby paths with `sparse_threshold_bytes=0` and `standby_size_bytes=131072`. The checker sets both for its own clusters; a running cluster needs them in its configuration. The other settings were `gc_grace=2s`, `compaction_interval=3s`, `verify_interval=20s` and `idle_timeout=3s`. The failover timeouts had their defaults.

## Results

**Neither commit passed.** Later commits had no campaign.

| | a4f1fe5 | c5f4c28 |
|-|-|-|
| Separate machines: violations | 26 | 26 |
| Acknowledged writes; checked restores; past queries; resets | 38,583; 8,867; 2,978; 155 | 35,026; 7,934; 2,825; 145 |
| Sampled statuses: all; sparse; with a standby | 6,041; 1,350; 2,556 | 5,813; 1,607; 2,443 |
| Local clusters that failed | 0 of 16 | 1 of 16 |
| Acknowledged writes; checked restores; faults; damaged objects | 197,489; 116,009; 1,283; 196 | 200,588; 118,222; 1,284; 198 |
| Seeds that failed, of 20,000 | 32 | 109 |
| Variants that failed, of 3,000 | 3 | 16 |

No run reported a lost write, and no real process returned wrong content. Nearly every sparse status was that of a shared fork. The second simulation had 2.8 million acknowledged writes, 175,152 of them on sparse copies, and 2,517 promoted standbys.

### Real processes

- **Separate machines, `damage_report`.** The checker's machine opened 151,254 connections for 3,530 runs of `bilberry restore`, and used up its 16,384 ephemeral ports. Exact restores then warned that they could not read the end of the stream, and the judge takes such a warning for a report of damage. One warning of the second run named a timeout instead. Another 141 and 74 restores were refused for lack of a port. The first guess, that intact objects were called unreadable, was wrong.
- **Seed 7109, `damage_report`.** A sparse copy needed a damaged layer. `verify` returned before the repair, and the next one reported the same object. The repair ended within a second.

### Simulation

| Violation | a4f1fe5 | c5f4c28 |
|-|-|-|
| `txid_meaning` | | 7273 |
| `early_expiry` | | 6577, 16699 |
| `last_copy_database` | 2147, 2166, 4996, 5687, 11507, 14225 | 5687, 14190, 18754, 19845 |
| `last_copy_reference` | 1333, 8487 | 1763, 12819 |
| `last_copy_object` | | 869 |
| `intact_point_failed` | 1399, 2253, 4613, 7303, 9417, 9679, 15791, 18078; 18 in variant 2; 138 in variants 2 and 11 | 5915, 18078 |
| `unlisted_loss`; `listed_point_failed` | 344, 8226, 15991; 4993 | |
| `timestamp_untrue` | | 443, 467, 680, 1245, 1420, 1899, 2136, 3024, 3037, 3181, 4530, 4573, 5110, 7211, 7482, 7623, 8142, 9157, 10135, 11121, 11737, 12111, 12634, 13494, 13595, 15098, 15602, 15623, 16082, 16356, 16832, 16856, 17145, 17275, 17327, 18459, 19022, 19757 |
| `shared_object_leaked` | 4028, 5661, 9952, 10190, 15646, 16308, 17839 | 86, 181, 262, 649, 744, 1398, 1678, 1842, 2404, 3347, 3840, 3903, 4345, 4689, 5485, 5661, 5823, 6044, 6228, 7254, 7298, 7697, 7870, 8854, 9215, 10190, 10243, 10664, 10909, 11926, 12075, 12471, 12701, 12950, 13055, 13239, 13341, 13369, 13772, 14097, 14159, 14191, 14390, 14689, 14948, 15301, 15371, 15614, 15844, 18158, 18369, 18694, 18842, 19125, 19820, 19847; 181 in 12 variants; 86 in 4 |
| `tenant_unavailable` | 2904 | 7556 |
| `node_degraded`; `goroutine_leak` | 17027; 9331 | |
| `node_not_ready`; `local_damage` | | 16174; 8224 |
| Timeout after 60 s | 19144, 19985 | |

- **Seed 7273 is a silently wrong fork.** A tenant was deleted and its name reused while its former owner was paused. A fork of that name, sent to the paused node, succeeded with the deleted tenant's txid 4. The seed has no damage and no clock fault. `buildForkRequest` confirmed ownership only for tenant tokens, so the fenced owner gave an administrator's fork its outdated source id.
- Each `timestamp_untrue` is a refusal whose candidates lack the right txid. None is a silent answer.
- Between the commits, 57c3e60 changed expiry and let shared clock faults meet short retentions. That probably explains the growth, since 68 of the 72 leaks follow a clock fault. It was not bisected.
- Of the 125 failures, 83 were replayed on b3234ba, and 78 still failed.
- The two seeds that timed out pass with the default timeout, in 55 and 78 s of CPU time.
- This check did not diagnose the other seeds. Some `last_copy_*` reports may be [false](simulation-blind-spots.md#campaigns); treat them as losses until each is explained.

## What the checker does not check

| Promise | Checked | Not checked |
|-|-|-|
| P1, P2 | Positions; content and bytes of sampled txids, and of every txid without an acknowledged write | Every txid, expiry and accepted loss: only in the simulation |
| P3 | Answers against the reported commit times, also for past SQL | True time, clock faults and the 10 s bound: only in the simulation. With `--cluster`, any `timestamp_uncertain` passes. |
| P4 | Exact file or no file; the error names the damaged key | With `--cluster`, no object is damaged and `unavailable` passes until the audit. |
| P5, P8 | In local clusters | On separate machines |
| P6 | Linearizability of commits and reads; SQL during a store outage, in local clusters | Backpressure near the log's limit |
| P7 | Every listed link | |
| P9, P12 | | Not at all. The simulation bounds the lag of a recovered cluster at 4 s. |
| P10 | Forks, shared forks and resets, through the source's deletion and restore | The expiry of a source or fork, and the release of pins: only in the simulation. The audit requires no reset to succeed. |
| P11 | Six rows and the txid of each past query; whole exports of sparse copies | Other pages of a past query. The audit requires no past query to succeed. |

The checker has no count of sparse reads or promoted standbys, so it would pass without either; the simulation requires both. Its databases are small enough to hydrate at once. No campaign covers large databases, TLS, tenant tokens on real processes, a real object store or mixed releases.

## Changes to the judges and tests since 8b00272

No rule about content, txids or lost writes is weaker.

| Change | Verdict |
|-|-|
| Parent links skip `recovery` generations | As strict for every other generation. The checker still requires that a link never changes. The simulation accepts any parent id if only recovery generations precede it, as it does when the parent has expired. |
| 2095613: a hedged upload is not corrupted twice; a source's checkpoint is no copy of a fork's undo point | Both were false reports. |
| 2095613: a failed fsync no longer met another disk fault | **Not a false report.** One transient I/O error made a readable log count as empty until the process ended, and health advised `accept-loss` (seeds 10085 and 18100 of 09720c5). bc6259b fixed that and restored the fault. |
| 704ab82: lifecycle tests expect a recovered point instead of retired files | Stricter: the txid must restore exactly after the files are collected. Three tests still require that an unrecoverable copy stays. |
| `TestBackupTimeResolvesAfterAnOwnerWhoseClockWasAhead` | **Weaker.** A timestamp that has resolved may later give `timestamp_uncertain`, though never another txid. P3's limit now says so. |
| A fork without its own snapshot may stay down after damage | Wider than P10's limit: damage to any tenant's object excuses it, not only an ancestor's. Unchanged. |
| 77fca85, d3820ce | As strict. The one pack that may remain must be empty, and the explicit compaction changes no assertion. |

## After the check

- An administrator's fork now confirms the source's owner (seed 7273). That change has no test of its own.
- `shared_object_leaked` no longer applies after a shared clock step of an hour or more, since expiry then waits beyond the rule's 30 minutes. A second reader agreed for steps that delay expiry, and noted that the other direction may not need the exemption. A deadline that grows with the step would keep more coverage.
- Neither change has had a campaign.
- One later run of the 200 seeds in `make test` failed seed 199. After every node's clock was a minute behind, a fork's timestamp was refused with candidates 2 to 4, although txid 2 committed after it. That is not fixed.
