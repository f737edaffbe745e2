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
- The client handles 412 and 409 as the SDK's `PutObject` reference describes. `DeleteObjects` carries the SDK's default checksum and no `Content-MD5`, which that reference still calls required. This was not run against S3.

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
- Temporary SQL files are limited per connection, and ignore `min_free_disk_bytes`.
- A node whose disk is completely full cannot attach its tenants after a restart, so it serves no reads until space is freed.
