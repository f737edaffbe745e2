# Journal

Each entry records one design decision: the problem, the options with their measurements, and what failed. Entries describe the code of their time; the [manual](../README.md#documentation) describes the present. Reviews and run reports follow the decisions that they changed.

[`bugs/`](bugs) has one file for each bug found in or after the third release, named by its id: finder, symptom, cause, fix, cost and test. [Some leads](untried-leads.md) are not reproduced yet.

## Commits and pages

- [A page store instead of SQLite's WAL](page-store-instead-of-wal.md)
- [Page store and checkpoints](page-store-checkpoints.md)
- [Page patches instead of full pages](page-patches.md)
- [Digests of the page hashes](hash-digests.md)
- [A page store that starts without its pages](sparse-page-store.md)
- [Cold writes and scans of a fork](cold-forks.md)
- [CPU, bytes and lag of a commit](commit-path.md)
- [Trade-offs of the write path](write-path-trade-offs.md)

Reviews and runs: [Large tenants: 60 GB, VACUUM, moves and bulk segments](large-tenants.md).

## SQL and input

- [Connections, timeouts and the Hrana request path](sql-request-path.md)
- [Ineffective pragmas, repeated requests and pooled state](sql-retries-and-migrations.md)
- [One rule for refused transactions](one-rule-for-transactions.md), and [assumption A3](assumption-a3.md) for the rest
- [One timeout for a stop](shutdown-timeout.md)
- [Dropping a parent table](dropped-parents.md)
- [Double-quoted strings as a tenant's setting](double-quoted-strings.md)
- [Correctly rounded math functions, and extensions](math-functions.md)
- [Forwarding and authorisation](request-forwarding.md)
- [CPU time of a read, and of forwarding](request-path.md)
- [Streams that outlive their session](portable-streams.md)
- [Hrana over WebSocket, and multiplexed forwarding](websocket.md)
- [No commit delay for a sequential client](sequential-clients.md)
- [CPU time of a transaction at saturation](transaction-batching.md)
- [Fewer wake-ups below saturation](wake-ups.md)
- [Clock checks on the commit path](clock-checks-on-the-commit-path.md)
- [What an import checks](import-checks.md)
- [Paths, URLs and secrets: refuse, do not expand](configuration-literals.md)
- [The commit log](commit-log.md)
- [Console](console.md)
- [Staff tokens and the audit log](audit-log.md)

Reviews and runs: [Review of imports, configuration, SQL replies and store errors](review-input.md); [Operations trial](operations-trial.md).

## Log and streams

- [Log replication protocol](replication.md)
- [A stream index that the store rolls back](index-rollback.md)
- [Leaving replica sets, and removing a node](planned-stops.md)
- [Failover in five seconds](fast-failover.md)
- [The order and the cost of a failover's claims](failover-order.md)
- [A failover waits while listings or node records fail](failover-in-a-partial-store-outage.md)
- [Rebalancing without a master](rebalancing.md)
- [A late log copy, damaged frames, and commits beyond a seal](late-log-copy.md)
- [Telling a busy owner from a failed one](busy-owners.md)
- [Quiet nodes and an outdated copy of the store](outdated-store-copies.md)
- [One index per stream](stream-index.md)
- [Small tails](small-tails.md)
- [Work that follows a node's tenants](dense-nodes.md)
- [Dormant deleted tenants](dormant-tenants.md)
- [The seal](stream-seal.md)
- [A seal depends only on its stream](seal-depends-only-on-its-stream.md)
- [Bulk transactions, backlogs and outages](stream-bulk.md)
- [Txids after an accepted loss](accepted-loss.md)

Reviews and runs: [Review of the log, the stream and the accepted loss](review-log.md); [Review of failover and the commit path](review-failover.md); [A damaged pack after an accepted loss](damaged-pack-after-loss.md).

## Time

- [A clock that one machine cannot move](bounded-clock.md)
- [Recording uncertain time](uncertain-time.md)
- [Closing time on an idle node](idle-closed-time.md)
- [Retention belongs to the tenant](stored-retention.md)

## Object store

- [Checking what the store client assumed](store-contract.md)
- [Two-copy register](two-copy-register.md)
- [Proof before a register copy is overwritten](register-overwrite-proof.md)
- [Retries, hedging and confirmation of store requests](store-retries.md)
- [One retry budget, and when it backs off](retry-budget.md)
- [Moves and failovers on a slow store](slow-store.md)
- [Store errors, start-up checks and versioned buckets](store-errors-and-versioning.md)
- [Binding peers and disks to one store location](store-location.md)
- [The cluster record](cluster-record.md), with [assumptions A1 and A4](assumptions-a1-a4.md)
- [A recovery keeps what it cannot reach](recovery-and-move-keep-everything.md)
- [The mirror, and recovery from a mirror or a copy](mirror-and-recovery.md), [mirrored packs](mirrored-packs.md), [announcements](mirror-announcements.md), and [repair and scrub](mirror-repair-and-scrub.md)
- [When a cluster starts to write format 2](format-gate.md)
- [An upgrade floor at format 4](upgrade-floor.md), [assumption A5](assumption-a5.md), and [a trial of upgrades and all fault scripts](upgrade-trial.md)
- [One verified manifest read](verified-manifest-read.md)
- [Telling an unreadable object from an outage](unreadable-objects.md)
- [Checking data when records are stale, unreadable or lost](lost-records.md)
- [Listing tenants after many deletions](listing-markers.md)

Reviews and runs: [Review of the store, clock and start-up code](review-store.md).

## Backups, restores and forks

- [Snapshot codec, block size and chunk size](snapshot-chunks.md)
- [Page-major layers instead of merged sections](page-major-layers.md)
- [Merged sections against history alone](merged-sections.md)
- [When a generation ends](generation-replay-budget.md)
- [Restore: partition the log, then write each page once](restore-pipeline.md)
- [Reading one page of any txid from the store](page-reader.md)
- [Restoring in place by the pages that differ](in-place-restore.md)
- [An in-place restore whose time does not grow with its change](rewind-switch.md)
- [One commit path per tenant](manifest-commit-path.md)
- [Fork and create: serial store round trips](fork-latency.md)
- [A creation and a fork in two rounds of writes](two-round-creation.md)
- [Reverting a commit and restoring one table](revert.md), and [following a search index](search-index-proofs.md)
- [Tenant limits](tenant-limits.md)
- [Usage and verification records](usage.md)
- [Marks, discarded commits and fleet jobs](marks.md)
- [A row diff from pages alone](row-diff.md)
- [Splitting the tenant package](tenant-split.md)
- [Forks that share their source's objects](shared-forks.md)
- [Reading the replacement before destroying a copy](backup-evidence.md)
- [Deleting stored objects by proof](deletion-by-proof.md)
- [Purge](purge.md)
- [Damage to the history does not hold the position](history-scrub.md)
- [Verify on a saturated machine](verify-queueing.md)
- [Capturing the WAL of stock SQLite](wal-capture.md), and [proving that every writer is visible](visible-writers.md)
- [Which agent feeds a tenant](agent-registration.md)
- [Telling an overwrite from a checkpoint](attributing-writes.md)
- [Followed tenants: time, the initial copy and the cutover](followed-tenants.md)
- [The agent beside Litestream](agent-benchmark.md)
- [What other tools' failures mean for this design](other-tools-failures.md)

Reviews and runs: [Review of compaction, retention, collection and repair](review-backup.md); [Review of lazy, shared and expiring forks](review-forks.md); [Unlisted losses and late releases of shared forks](triage-shared-forks.md); [Review of layers, the page reader and past SQL](review-pages.md); [A repair removed a txid from `lost` before it restored](listed-loss-during-repair.md); [A repair without a source hid a lost txid](loss-listing-triage.md); [Verify during a manifest swap](verify-during-commit.md); [Damage during other faults](overlapping-damage.md).

## Tenants and owners

- [Ending the tokens that a revoked token obtained](token-ancestors.md)
- [Restart, failover and moves](ownership.md)
- [A name directory instead of two broadcasts](name-directory.md)
- [Listing tenants from their owners](listing-from-owners.md)
- [Tenant lifecycle](tenant-lifecycle.md)
- [Retire and collect](retire-and-collect.md)
- [Lazy open, hydration and standbys](lazy-open-and-standbys.md)
- [Recovering a lost point from a retired copy](lost-point-recovery.md)

Reviews and runs: [Review of the tenant lifecycle](review-tenant.md); [Review of local copies, hydration and the in-place restore](review-copies.md); [A request paused by a deletion was answered by the deleted tenant](deletion-name-reuse.md); [A failover claim that reached a drained node](drain-claims.md); [A drain that missed a tenant, and the expiry of an interrupted fork](drain-triage.md); [Status during an undeletion](status-during-undeletion.md).

## Overload

- [Maximum throughput, and overload](overload.md)
- [Overload: wait, then refuse](admission-queue.md)
- [One account of a node's resources, and disk space](resource-account.md)
- [The memory and connections of requests](request-memory.md)
- [Sharing the cores among tenants](sql-scheduling.md)

Reviews and runs: [Overload scenarios](overload-scenarios.md); [Safety review of the overload work](review-load.md).

## Testing and measuring

- [Scenarios that replay, and jobs that a test can pause](scenario-replay.md)
- [How the benchmark measures](benchmark-method.md)
- [Emulator storage and request rate](emulator-storage.md)
- [One file system interface, and a disk in memory](file-system-seam.md)
- [Simulating whole nodes](whole-node-simulation.md)
- [Replaying a seed exactly](exact-replay.md)
- [The simulation's blind spots](simulation-blind-spots.md)
- [What catches a planted bug](planted-bugs.md)
- [Data after a failed fsync](failed-fsync.md)
- [The last-copy oracle](last-copy-oracle.md)
- [Reverts, table restores and marks in the checker](checking-undo.md)
- [The independent check of the third release](final-check-of-the-third-release.md)
- [The long campaign after the fixes](long-campaign-after-the-fixes.md)
- [The final check after the fixes](final-check-after-the-fixes.md)
- [The final check of the release after 0.4](final-check.md)

Reviews and runs: [Baseline](baseline.md); [Figures of 0.3, 0.4 and the release after it](release-figures.md); [Figures of the first release: one server](first-release-figures.md); [Figures of the first release: the fleet](first-release-fleet-figures.md); [What broke on the way to 400 nodes](fleet.md); [Where the time goes](where-the-time-goes.md); [A lost zone at peak load](lost-zone-at-peak.md); [An hour on separate machines](hour-long-run.md); [What the safety work cost](cost-of-evidence.md); [The fault campaign](fault-campaign.md); [Campaigns of the whole-node simulation](simulation-campaigns.md); [The last failing seeds, and the reviews' open findings](simulation-triage.md); [Nodes that stayed unavailable after an index rollback](triage-index-rollbacks.md); [Failing seeds about expiry and reported damage](triage-expiry.md); [Failing seeds about destroyed last copies](triage-last-copies.md); [Intact points that did not restore](triage-intact-points.md); [Review of relaxed rules and replaced tests](rule-review.md); [Review of the tests, rules and promises that fixes changed](strictness-review.md); [Review of the tests that new rules removed](strictness-review-2.md); [Wrong timestamps after a suspension](triage-uncertain-time.md); [Design review](design-review.md); [Safety review](safety-review.md).

## Promise codes

Entries cite promises by these codes. [Guarantees](../docs/use/guarantees.md) has their current wording and limits, and the assumptions A1 to A5. In the journal, F1 to F33 are [failures of other tools](other-tools-failures.md). The first to fourth releases are 0.1 to 0.4.

| Code | Promise |
|-|-|
| B2, B5 | Any second of 30 days can be restored or forked, on a store with aborted uploads, timeouts and stale listings |
| B6, P1 | Every txid up to the published position restores exactly, and never changes its meaning |
| B7, P4 | A restore is exact, or fails and names the missing object |
| B8, P5 | A log is kept until its backup is verified |
| B9, P6 | No acknowledged write is lost, and no read is stale |
| B11, P8 | Backups are restore-tested and repaired, and lost points are listed |
| B13 | A snapshot upload is retried, and is never taken for complete when it is not |
| P2 | Every transaction stays restorable for the whole retention |
| P3, C16 | A time selects the last commit at or before it; an ambiguous one is refused |
| P7 | Every generation but the first has a parent |
| P9 | Backup lag is under 2 s for 99% of tenants |
| P10, P11 | A fork is exact and outlives its source; so is each page that is read on demand |
| P12 | No tenant can exhaust a node |
| C1 | A refused request has no effect, and no write applies twice |
| C3 | `sync` returns once earlier commits are backed up |
| C4, C19 | An in-place restore or a reset is one transaction, and can be undone |
| C5 | A name has one live tenant |
| C6 | The last intact copy of a retained point is never destroyed |
| C7 | One lost or torn copy of a record loses nothing |
| C8 | A damaged local file reaches neither a client nor the store |
| C9 | An outage or throttling is not taken for damage |
| C10 | Audits run hourly, restore verifications daily and scrubs weekly |
| C11, C12, C13 | Damage holds the position until its repair; it loses at most the txids up to the next snapshot; `verify` finds all of it |
| C15 | Only `set-retention` shortens a retention |
| C18 | A fork is deleted when it expires, and its pin is released |
| C21, C22 | Snapshot uploads and hydration resume after a restart |
| K1, K2, K3 | Every node serves every tenant; libSQL drivers and migration tools work; the dialect is SQLite's |
| K4 | A reader sees one snapshot, and only durable state |
| K7, K8, K9 | A stream survives moves; a repeated request writes once; writes fail after a rollback by error |
| K11 | A table rebuild keeps child rows, and no commit adds an orphan |
| K12 | Each SQL limit gives its error code |
| K13, K14 | Admin replies follow the OpenAPI schema, and a mistyped field is refused |
| K16, K17 | Listings are ordered and complete; an asynchronous call survives a disconnection |
| K19, K20, K21 | A token reaches only its tenant; a revocation applies at once, also to tokens obtained through that one |
| K25 | The console acts on the txid that it previewed |
| L1, L2, L3 | At the limit of the log, the disk and the memory, the largest tenant is refused first |
| L5, L6 | One tenant's backlog delays no other's backup; every wait is bounded |
| O3 | Exit codes and `--json` errors are as documented |
| O5, O6 | An import gives the file's bytes or nothing, and refuses damaged input |
| O7, O8, O9 | A failover, a stop and a drain lose nothing and need no operator |
| O10, O11 | `node remove` loses nothing; `accept-loss` lists what it loses |
| O12 | Nodes rebalance their tenants |
| O13, O14 | A node refuses a foreign or outdated store; the procedures for moves and rebuilds work |
| O15 | An emptied bucket is rebuilt from the live databases |
| O16, O18, O20 | `doctor` finds harmful settings; health checks answer; store errors are retried |
| V2, V5 | A cluster upgrades node by node; MinIO, SeaweedFS and the emulator work |
