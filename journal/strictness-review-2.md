# Review of the tests that the cluster record and four new rules removed

The fifteen test files that lost most lines between `e1eab94` and `706e33a` had 110 tests, of which 14 kept their names. A reviewer who had changed none of them read the other 96. A **lost** check was written again under the new rule. Two of those failed. Test names omit `Test`.

| Former file: tests | Verdict | Now |
|-|-|-|
| `move_watch`: four on the wait after a pause, three on markers of rehearsals and failovers | Obsolete: no marker exists, and no promotion commits beside a running node | `PromotionIsUndoneWhileARemovedNodeStillRuns`, `PromotionIsUndoneIfANodeWithASealedStreamHasNotConfirmedItsStop` |
| `move_watch`: a marker from an outage; a removed node | **Lost** | `RemovedNodeExitsFromABucketThatWasRetiredDuringItsStoreOutage` |
| `missed_move`: the former URL; no evidence (n1301). `move_marker`: four on failed-over, new and empty disks at the former URL | Replaced | `NodeThatMissedAPromotionRefusesTheFormerBucketAndJoinsTheNewOne`, `NodeServesNoStateButActive` |
| `missed_move`: removed nodes while the cluster is down. `move_marker`: a stale listing; a damaged binding | **Lost** | `RemovedNodeWithADamagedBindingRefusesTheFormerBucketDespiteStaleListings` |
| `missed_move`: two on the start of failed-over nodes | **Lost** | `FailedOverNodesStartAfterTheLossOfTheLastNode` |
| `missed_move`: a move by an earlier release (n1817) | Replaced | `UpgradeNamesTheRemedyForARecordThatAnEarlierReleaseHasMoved` |
| `move_marker`: three on cloned disks; a new endpoint name; two on outages of the former store | Replaced | `NoDiskServesACopyAtAnyURL`, `NewEndpointNameServesOnlyAfterItIsAdded`, `PromotionThatIsKilledAtAnyWriteCanBeRepeated`, `RetireWaitsForALostBucketAndEndsItsNodes` |
| `store_move`: three on incomplete copies. `store_copy`: two. `empty_disk_move`: four | Replaced: every copy is refused, and a promotion copies everything | `NoDiskServesACopyAtAnyURL`, `NoDiskServesACopyThatLacksTheRecordOrItsAnchors`, `ExactCopyHasEveryObjectThatAStaleListingOmits` |
| `store_move`: three on rehearsals. `store_copy`: an accepted incomplete copy; a former peer | Replaced | `DataDirectoryRefusesACloneOnWhichAnotherDiskHasRun`, `RecoveredClusterAtTheAddressOfAPeerDoesNotBlockARestart`, `CopyWithoutAMiddlePack…`, `MajorityWaitsOnAClone…` |
| `store_move`: a wrong `store_url` | **Lost** | `NodeWithAWrongStoreURLDoesNotBlockTheOthers` |
| `store_move`: two on added nodes. `empty_disk_move`: a move without the last disk | **Lost** | `PromotedBucketServesAfterAddedNodesAndAnEmptyDiskStartFirst` |
| `outdated_names`: all five. `cluster recover` takes such copies, and its test had only a live newest tenant. | **Lost, and one failed:** a tenant deleted before format 4 lost its name to a former one ([n2544](bugs/n2544-copy-with-outdated-names.md)) | `CopyWithOutdatedNamesUndeletesTheNewestTenantOfAName`, `CopyWithAnOutdatedMarkerListsAnUndeletedTenant` |
| `refused_end`: seven on refused `ROLLBACK TO`, `RELEASE`, stored SQL, descriptions and scripts with `BEGIN` | Replaced, on both transports | `RefusedRequestAbortsItsTransaction`, `FirstRequestAfterARefusalCannotCommit` |
| `refused_end`: two on `get_autocommit` | Replaced | `RefusedEndRollsItsTransactionBack`, `RefusalReportsAutocommitOnlyAfterAnEnd` |
| `refused_end`: a commit after a refusal that discards only its own writes | Obsolete: every refusal aborts | |
| `refused_end`: two on a WebSocket transaction that `SAVEPOINT` began; two requests in one pipeline; `ROLLBACK TO` after a refused `COMMIT`; an invalid statement in the next transaction | **Lost** | The four tests in `refused_savepoint_test.go` |
| `refused_body`: four | Replaced; the digest is gone | `RefusedRequestAbortsItsTransaction`, `StoredRollbackEndsAnAbortedTransaction`, `EnvelopeHasTheBatonAndTheRequestCount`, `DescriptionThatTimesOutAbortsItsTransaction` |
| `unread_end`: four | Replaced; one mark covers every refusal | `LossOfTheNodeThatDeliveredTheBatonAbortsTheTransaction`, `CommitFailsAfterARollbackToThatNoNodeRead`, `RefusedRequestAbortsItsTransaction` |
| `own_table_rowids`: three | **Lost:** ten simple cases replaced every shape that was refused. The accepted shapes are refused now. | `DumpIsRefusedIfATriggerStoresOrComparesNewRowIDs`, `AllowedDumpReportsAViewThatReadsNewRowIDs` |
| `stop_limit`: three | Replaced: one timeout, whatever the token or body | `ShutdownTimeoutBoundsEveryCall` |
| `unreadable_time_record`: two on unreadable records | Replaced | `UnreadableTimeRecordsOmitNoRangeAndStopNoRecovery`, and for format 4 `WriterWaitsForAnUnreadableRecord`, `RecoveryWaitsForAnUnreadableRecordOfTheNode` |
| `unreadable_time_record`: the node's destroyed record. `time_record`: the tenant's | **Lost, and failed** ([p42](bugs/p42-time-record-without-a-witness.md)) | `DestroyedTimeRecordOfFormat4RefusesOnlyItsOwnTimestamps` |
| `unwritable_time_record`: eight | Replaced in format 5. During an upgrade an unwritable record holds the node's packs, [as decided](seal-depends-only-on-its-stream.md). | `UnwritableKeysOfATenantStopNoBackupDuringAClockFault`, `UnwritableKeysOfATenantStopNoRecovery`, `Format4StoresRangesInTimeRecordsBeforeTheirPack` |
| `time_record`: four on the loss of a record; hidden clock errors | Replaced | `RangesReachTheManifestWithoutATimeRecord`, `UnwritableManifestDuringARecoverySelectsNoOtherCommit`, `PauseAndCrashBeforeTheStoreAnswersSelectNoOtherCommit`, `StepOfEveryClock…` |

Three edits of other tests:

| Edit | Verdict |
|-|-|
| `706e33a` lists a bucket only once it has not changed for 2 s | As strict. It moves the baseline to before the drill; any write of the drill still fails the comparison. |
| The tests of a removed successor (k1) wait for the repair before they commit | Weaker: no commit preceded the repair. `CommitAfterAGapThatPrecedesTheRepairIsBackedUp` holds the snapshot back, and passes. |
| The bucket-loss test waits for mirrored segments | Weaker, and stated: the omitted order is [p40](bugs/p40-mirrored-pieces-replace-no-lost-segment.md), which has its own test. |
