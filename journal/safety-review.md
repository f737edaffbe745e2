# Safety review

The packages were written against contracts, so this review read the code where they meet. For each write, delete and acknowledgement it asked what a crash, a late request, a full disk, a clock step or a former owner would do. Each test below failed before its fix, except where noted.

## Lost writes

**A manifest write outlived its sender.** The owner sent the write that ends a move, was killed, restarted, read the old manifest and acknowledged more writes. Then the store applied the write, and the target continued from the earlier txid. A deletion did the same and freed the name of a tenant that still accepted writes. The cause: a restart rewrites no manifest, so nothing fenced the write.

- Rewriting every manifest at start-up costs two PUTs for each of up to 2,500 tenants.
- An intent file is lost with the disk.
- Chosen: a move, deletion or undeletion first publishes a detach entry, and a node rewrites the manifest of a detached tenant before serving it. Other tenants cost nothing.

Tests: `TestDelayedHandoffOfARestartedOwnerLosesNoWrite`, `TestDelayedDeletionOfARestartedOwnerLosesNoWrite`.

## One fault that stopped other tenants

| Cause | Fix | Test |
|-|-|-|
| After lost packs and an accepted loss, a manifest was ahead of its stream. The tenant attached at the later txid, the stream rejected that entry, and no epoch could be sealed again. With a snapshot ahead, the tenant went back to an earlier txid. | Start a new ownership epoch at the manifest's end. | `TestBackupAheadOfItsRecoveredStreamIsContinued` |
| The records of a tenant that could not be loaded were never relocated, so no log file was removed: 150 of 150 MB stayed. | Relocate them too. They may be void, so once the tenant attaches, the current log stays until that copy is gone. | `TestTenantThatCannotBeLoadedDoesNotHoldTheSpaceOfOthers` |
| One corrupt manifest failed `accept-loss` and the tenant list. One torn node record failed the node list. | List the entry with the fields that are known. | `TestCorruptManifestBlocksNeitherListingNorRecoveryOfOtherTenants`, `TestUnreadableNodeRecordDoesNotHideTheOtherNodes` |
| Failover kept choosing the least loaded node, which could not store the tenant and so stayed the least loaded. | A failed claim tries up to two other nodes. | `TestFailoverBypassesANodeThatCannotStoreTheTenant` |
| SQL memory was limited only per connection: 128 × 256 MiB for one tenant. | Budgets per tenant and per node, sampled every 10 ms. Reserving the limit in advance was rejected, because small queries would then make large ones fail. | `TestConnectionsShareAMemoryBudget`, written with the fix |
| A handoff read the head and detached in two steps. A commit between them, possible while a damaged database closes, would make the log invalid. | `Detach` reads the head under the log's mutex. | `TestDetachIncludesACommitThatRacedWithIt`, written with the fix |

## Leaks and wrong answers

| Cause | Fix | Test |
|-|-|-|
| A seal was never collected, so its transactions outlived retention and deletion. | It is released like a pack, then overwritten with an empty seal. Separate objects for its data would add PUTs to every failover. | `TestCollectedSealKeepsItsFenceAndLosesItsData` |
| A deleted tenant kept its database file until retention ended, so deleting tenants freed no disk. | The file goes once space is low and the backup is complete. Until then it can still repair the backup. | `TestDeletedTenantGivesUpItsFilesWhenDiskSpaceIsLow` |
| Restore bypassed a wrong merged section without naming it, so verification passed. | After a mismatch, each merged section is compared with its history and the wrong ones are reported as damaged. | `TestWrongMergedSectionWithValidChecksumsFallsBackToHistory` |
| A fork's base has the source's commit time, so timestamps before the fork existed resolved. | Its retention horizon starts at its creation. | `TestForkRefusesATimestampBeforeItsCreation` |

## Against the specifications

- Hrana 3 requires an error for an argument that the statement does not expect. Unknown named arguments were ignored. Test: `TestNamedArgumentWithoutAParameterIsRefused`.
- The client handles 412 and 409 as the SDK's `PutObject` reference describes. This was not run against S3.

## Check after the fixes

Five clusters ran for 60 s each under the race detector, with write load, kills, pauses, torn and delayed PUTs, and randomly cancelled moves, forks, deletions, restores and snapshots. No acknowledged write was lost, every node agreed on which tenants were deleted, and every backup verified. That test was not kept.

## Wrong guesses

- A shared route lookup seemed able to return the deleted tenant of a reused name. A test with a slow lookup passed, because a local result is looked up again.
- A node that sees `abandoned` in one index copy starts a new stream, but its first claim commits that state.
- A retried move attaches twice under one ownership epoch. The stream allows that while the first attachment has no commits.

## Not fixed

- An invalid log entry stops its node's recovery for good, and no command skips it. No known sequence still writes one.
- MinIO accepts `If-Match` on an absent key. With one copy of a record left, a stale write loses to it. With both gone, a former owner's write could recreate an old manifest, and the owner would obey it.
- Verification finds a wrong merged section only on the path of a point that it restores.
- A node whose disk is completely full cannot attach its tenants after a restart, so it serves no reads until space is freed.

## Second review

Another reviewer read the speed work after the tag `baseline` with the same questions, and the engine against SQLite's source. No lost write or wrong restore was found. Each test below failed without its fix.

| Cause | Fix | Test |
|-|-|-|
| Late successes paid for more hedges, which [kept a store saturated](store-retries.md#a-saturated-store). | They add a quarter of a token instead of 8. | `TestSaturatedStoreDrainsItsBacklog` |
| `DeleteObjects` had no `Content-MD5`. The S3 reference, as quoted in the Go SDK's issue 3258, requires it for general purpose buckets. On a store that enforces it, nothing would be collected. | Send it beside the SDK's CRC32. MinIO accepts both; not run against S3. | `TestDeleteSendsContentMD5` |
| The rule that heals an unfinished creation silently hid all damage to the second copy of any record at revision 1. Most name bindings stay at that revision. | Only the absent second copy of a name binding is silent. | `TestDamagedSecondCopyOfANewRecordIsReported` |
| A record that changed between the reads of its two copies, eight times in a row, was reported as damaged. | A state seen once names no degraded copy. | `TestContinuousChangesAreNotTakenForADegradedCopy` |
| A deleted tenant with no local files and a damaged pack, or a pending snapshot, retried forever, listed no loss and showed as protected. | Record the loss and stop. The pieces after the gap stay, in case an operator recovers the pack. | `TestDeletedTenantWithoutLocalFilesRecordsALostPack`, `TestDeletedTenantWithoutLocalFilesCancelsItsPendingSnapshot` |
| Temporary SQL files, those of read-only queries too, could use the disk's reserve. | Measure free space after every 2 MiB. | `TestTemporaryFilesLeaveTheDiskReserve` |

### Why the speed work is safe

| Change | Reason |
|-|-|
| Paced group commits, waits without the mutex | They change when frames are sent and waiters wake. The durable offset is still the lower of the owner's fsync and a validated member's. |
| Waiters spread over 32 channels | A waiter loads the state before it checks the leader's error, and every cancellation then replaces that state, so no wake-up is lost. |
| Replacing a replica in the owner's failure domain | It takes the path of a lagging member, which waits until the new set holds every acknowledged frame. |
| A third hedge | Every attempt has the same bytes and condition. |
| Pin concurrent with a fork's restore | The name is bound after the pin, in recovery too, and only a name admits writes. |
| Batched pins | A caller returns only when a committed manifest has its pin. An abandoned pin times out. |
| Name binding without a read | If copy 0 was lost, the create-only write to copy 1 fails, and copy 1 wins. |
| Points resolved from the local log | Only published positions are used, and the closed time still decides a timestamp. |
| Shared restore buffers, direct I/O | Pages are hashed as before, and the fsync still precedes the rename. |

### The engine against SQLite

Read against SQLite 3.56.0 (`pager.c`, `btree.c`, `vacuum.c`, `attach.c`, `sqlite.h.in`), which may be newer than the embedded build. No mismatch was found.

| The engine relies on | Source |
|-|-|
| `COMMIT_PHASETWO` comes only for a commit, after the last write and truncation and before the unlock. An I/O error from it empties the cache. | `pager_end_transaction`, `pager_unlock` |
| The cache is validated by 16 bytes at offset 24, copied at each read and write of page 1. | `sqlite3PagerSharedLock`, `readDbPage`, `pager_write_pagelist` |
| Writes are whole pages, and truncation only shrinks. | `pager_write_pagelist`, `pager_truncate` |
| Without syncs, rollback counts records from the journal's size, so a reused journal must start empty. | `pager_playback` |
| Only header byte 19 or an existing WAL file selects WAL mode. | `lockBtree`, `sqlite3PagerSharedLock` |
| A short read is zero-filled. The binding does that on `io.EOF`. | `sqlite3_io_methods` |
| `ATTACH` of an expression gives the authorizer no file name, so the engine decides by the statement's keyword. | `codeAttach` |

### A changed test

`TestDeletedTenantGivesUpItsFilesWhenDiskSpaceIsLow` derived its reserve from a shared disk, and failed when that disk's free space grew. It now mounts a 128 MiB tmpfs. Where it runs it is as strict: the assertions are unchanged, and free space is still between two and three times the reserve. Without the right to mount it is now skipped.

### Still not fixed

- A live tenant with no local files and a damaged latest point retries its repair and lists no loss, because its disk may return.
- A fork by a tenant token checks that its name was never used only before the restore. A tenant of that name that is created and deleted meanwhile loses the name.

## A test that raced the repair

`TestLiveTenantWithoutLocalFilesListsItsLossAndIsRepairedIfTheyReturn` failed once in CI, and in 151 of 562 runs with 48 processes and the race detector. A restart retries the repair, which raced the test's two commits: its base was txid 4, 5 or 6, and `lost` correctly ended one txid before it. The files now return after that attempt. With the same assertions, none of 575 runs failed, and the test fails if `hasRegainedDatabase` is disabled.

## Open faults of accept-loss, by reading only

- `ListUnclaimedTenants` reads the index of every earlier stream of the node, so two corrupt copies of an old index now block `accept-loss`. That is a regression.
- A late `ClaimRequest` with `AcceptsLoss` applies to whichever abandoned stream the manifest names, not only to its `Stream`. The hold keeps that node's files.
