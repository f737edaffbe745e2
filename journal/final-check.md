# The final check of the release after 0.4

A model that wrote none of the code ran these checks on one shared machine, and then wrote the three fixes below, which nobody else has read. `72c38a27` is the commit that it checked last. The simulation, `make check-long` and the upgrade tests are not part of this entry. The client, the judge and the scripts are not in the repository.

## Findings

No check found a lost write or wrong content.

| Finding | State |
|-|-|
| [t320](bugs/t320-openapi-defines-an-anchor-twice.md): PyYAML refused the OpenAPI document | Fixed |
| [t321](bugs/t321-starting-node-refuses-a-revocation.md): a starting node refused a revocation with `conflict` | Fixed |
| [t322](bugs/t322-first-copy-omits-a-needed-snapshot.md): a mirror could report a tenant as copied that it could not restore | Fixed |
| The shortened manual promised `expected_id` for every call | Corrected |
| Assumption A6 is a limit of cost, since reading every page detects its violation | Known issue t355 |

## The record of clients' requests

Five node processes ran in network namespaces of their own, with two emulators (profile `s3`), a mirror and an agent. About 50 clients sent requests to random nodes, for tenants drawn with weight 1/rank^1.3. Compaction, collection, dormancy and verification had intervals of 4 to 60 s, and the thresholds for sparse copies, switches and standbys were under 1 MB.

Each run takes 6 minutes and has 16 faults, one after another: kills, SIGTERM, pauses, a node cut off from its peers, its store or both, an empty disk, two old disks, a store outage, another with a lost disk, nine kinds of store errors, a kill of all nodes, and one of the mirror and the agent. Under load, it then deletes the bucket and every disk, and runs `cluster recover` on the mirror.

The judge computes the rows of every txid from the requests alone. A txid without an acknowledgement must equal the effect of one request whose outcome was unknown.

| Seed | Commit | Requests | Acknowledged writes | Violations |
|-|-|-|-|-|
| 11, 12 | `9d8b46bd` | 58,457 | 24,441 | t321, twice in each |
| 13 | `5d2ae1db` | 41,315 | 20,565 | None |
| 14 | `8cef910c` | 40,432 | 20,992 | None |
| 15, 16 | `72c38a27` | 80,867 | 40,950 | None |

The counts below are of seeds 15 and 16.

| Promise | Check | Count |
|-|-|-|
| P6, C1, C2, K4, K5, O7 | Each txid is used once, follows real time and has the model's rows. Refused and rolled-back writes leave nothing. | 61,457 orderings; 15,851 reads |
| P6 in an outage | Reads and writes of the first 16 tenants, in its last 9 s | 3,391 of 3,391 succeeded |
| P1, P2, P4, P11, C20, K15 | Restores from the store and the mirror, downloads, exports and past SQL have the model's rows. A txid keeps its bytes, checksum and time. | 2,760 files; 1,337 queries |
| P1, C3 | `backup_txid` never decreases, and `sync` covers earlier commits | 4,032; 292 |
| P3, C16 | A time selects the last commit before it, also by the client's clock | 1,219, and 2 right refusals |
| P7, C9 | Every parent is listed; no intact object is called damaged | 96; 220 |
| P9 | Lag p99 of statuses without a fault | 0.35 s |
| P10, C4, C17, C19 | Forks, in-place restores and resets continue the model | 90 forks |
| Commit log, diff | Txids, row counts and changed rows equal the model's | 36,573 commits; 270 diffs |
| Revert, table restore, marks | Rows, counts and conflicts equal the model's; a mark keeps its txid | 226; 83; 329 |
| C5, name directory | Three creations race for a name, and no node serves a deleted tenant | 295 replies |
| Dormant tenants, purge | A deleted fork restores and is undeleted, also after `dormant_after`. A purged one does not restore, nor return in the recovery. | 51 deleted; 26 purged |
| K6, K19, K20, staff roles | Read-only, foreign, revoked and lesser tokens are refused | 434 |
| Limits | `block_writes`, also after a move; `max_size_bytes`; `delete_protection` | 97; 51; 24 |
| Audit | Every acknowledged admin call has its record, before and after the recovery | 4,156 |
| Usage | No commit counts twice, and only those of the last 32 s before a fault or the report may be missing | 244; 122 totals |
| F1, F2, F4 | Each commit of a file is a txid or in a listed period. The cutover has them all, and leaves the file read-only. | 2 files |
| Mirror, recovery | Each tenant continues from a state of the model, with its tokens and marks, and has every commit through `complete_through` | 98 tenants, at most 9.9 s behind |

The judge caught all 27 errors that were planted, one at a time, in the records of seeds 11 and 15.

It was corrected after false alarms in seeds 11 and 14, and not afterwards:

- An uncaptured period is one txid, whose commits must lie within the period.
- A revert or table restore may be refused during another restore, or with `not_backed_up` during a fault. So may a diff or a reset, for the latter.
- A verification may report a copy of a manifest that the store's faults have truncated, or end with `unavailable`.
- A mirror may have only txid 0 of a new tenant. A purged tenant's unacknowledged txid is taken from the one request that can explain it.
- The client took t321's refusal for a revocation, and then reported the token's use.

**Not checked by this record:** the scale and throughput of the brief; P5; P8 and C6 to C14, as no stored data is damaged; P12 and L1 to L6; retention and expiry; clock faults, power loss, disk errors and overlapping node faults; the drivers, WebSocket, TLS and the console; imports; F3 and F5; `max_fork_count`; that a purge erases bytes or a tenant has become dormant; `store promote`, `store repair`, drains and the fleet commands; V1 to V5. Databases were under 1 MB. The scripts below cover several of these.

## The testers' scripts

Of 179 scripts on `72c38a27`, 176 passed, 17 of them with an adapted setup. The testers' own checker of a client record passed too, once it knew the code `TRANSACTION_ABORTED`.

| Failed | Reason |
|-|-|
| e104, e134 | Writes are refused while an outage interrupts a move, as the manual says. |
| o15 | Known issue j18. It failed 4 of 6 runs, and 2 of 3 on 0.4, on shared cores. |

| Adapted | Change of the setup |
|-|-|
| d30, e101 to e108, e127 | `store add-url` lists each proxy. Those of e101 to e108 poll every 50 ms instead of 5. |
| u2 | `cluster recover` replaces `accept-loss`. |
| e205 | It starts from 0.4, and so expects format 4 instead of 1. |
| e401 | All nodes stop for the upgrade. |
| e414 | It derives the manifest's key from the tenant id, since a small snapshot has no object. |
| e609 | It damages the manifest, since format 5 writes no time record. |
| d35, m3 | They delete the packs too, which otherwise repair the segment. |
| e601 | It has no replicas, a clean stop, and a shortage of at most 2 s. This copy fails on 0.3. |

e206 needed only the executable of 0.2. All but e407 ran in a network namespace of their own.

## Changes to promises and tests

The guarantees lost nothing in the shortening of the manual: only links and one term changed, and A6 was added. One promise is narrower than in 0.4: a console session can now read rows and run read-only SQL at a past point, as the changelog says.

Every test line that was removed or altered since `a1d53f2d` was read, with the rules of the simulation and the checker. None had to be restored.

| Change | Verdict |
|-|-|
| `801347ab`: the checkpointed txid is read before the replay | Stricter |
| `fc7f8ec8`: the monitor sees archived generations | Right. It accepts a proof from an archived inline snapshot, and now requires one for such txids. |
| `2b07963c`: a first copy may omit the latest snapshot | The test is as strict, but the fix had t322. |
| A creation and a fork may make two more peer calls | Right: they are the audit copies, both are required, and a third counts as before. |
| The age sweep may list one page for each aged kind | The same bound for each kind; there are more kinds. |
| The last-copy oracle excuses a tenant that is deleted and whose purge has begun | Right |
| The checker does not wait for the expiry before a mark if any txid is lost | Wider than its reason, a lost mark. The rule is new, and was left. |
| Expected failures t61, t100, t213 and t214 are assertions | Stricter; t355 has the rest of t213. |
| A `_FILE` variable is no longer refused; an owner token has more routes | Each follows a documented feature, with its own test. |
| A handoff scenario waits for its setup's client before the outage | As strict |

The fixes `7387966a` and `7f526a6c` only bound heartbeats and read the store's clock once more. Neither removes an uncertain range without a checked answer.

## New simulation seeds

About 2,700 unused seeds ran, not the planned 10,000: one takes 12 s of CPU time. Ten failed.

| Seeds | Commit | Failures |
|-|-|-|
| About 680 from 700001 | `801347ab` | Two of t272, two unfinished purges after a clock step (probably t240), t241, and an error of the monitor. The seeds of the last two passed with their fixes; the others were not replayed. |
| About 800 from 710001 | `cb4809f5` | A rewind that named the generation before its parent, and an error of the monitor. Both seeds passed with their fixes. |
| About 500 from 720001 | `1fcaa8ac` | None |
| 700 from 730001 | `76b69e55` | [t242](bugs/t242-rollback-between-two-torn-writes.md), and a [refused timestamp](untried-leads.md). Both are open. |
