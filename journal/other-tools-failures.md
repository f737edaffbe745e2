# What other tools' failures mean for this design

We started from 33 reported failures of Litestream, libSQL bottomless, LiteFS, SlateDB, WAL-G, pgBackRest and Neon. They fall into five kinds, and each kind decided one part of the design.

| Kind | Common cause | Our answer |
|-|-|-|
| Missed, repeated or uncommitted frames | A sidecar infers commits from a WAL that another process rewrites | The node hosts SQLite and receives each commit as a call. There is no WAL. |
| Snapshots that stall, or count as done | One large upload, a long read transaction, and a flag that is set apart from the data | Chunks that are retried alone, undo images, and one manifest change after the pages sum to the checksum |
| Wrong restore with exit 0 | File checksums prove only that a file is intact; a listing decides where the log ends | A checksum of the whole database in every transaction; references instead of listings; a recorded mark and closed time |
| Jobs that overlap or delete each other's inputs | Several writers of one prefix and no commit point | One compare-and-swap record for each tenant, immutable data, and a grace period |
| Restore points that vanish | Compaction keeps only each page's last image | Patches are small enough to keep every transaction |

The table below gives the test of each failure, or the reason why it cannot happen.

| # | Failure | Test or reason |
|-|-|-|
| F1 | A failed snapshot upload is not retried | `snapshot.TestUploadRetriesThroughALongOutage`; `objectstore.TestConfirmedPutIsWholeUnderEveryFault` (request level); `backup.TestLogIsReleasedOnlyAfterSegmentAndSnapshotAreCommitted` |
| F2 | A snapshot counts as done without its data | `backup.TestLogIsReleasedOnlyAfterSegmentAndSnapshotAreCommitted`, `backup.TestPositionHoldsAcrossRestartAndFailoverUntilTheChainIsWhole` |
| F3 | A timeout ends a slow upload, or none ends a silent one | `snapshot.TestUploadRetriesThroughALongOutage`; `stream.TestLagRecoversAfterOutageWithCommitTimesIntact` (unanswered pack PUTs); `objectstore.TestUploadThatAlwaysStallsTenSecondsFinishes`, `objectstore.TestUnansweredRequestIsSentAgain`, `objectstore.TestProgressingTransferHasNoDeadlineAndNoDuplicate` |
| F4 | A truncated upload is referenced | `snapshot.TestResumedUploadSendsOnlyAbsentChunks`, `segmentstore.TestUploadFailsIfAnyPutFails`; `stream.TestWriterReplacesTornPack`; `objectstore.TestPutNeverConfirmsAnIncompleteUpload` |
| F5 | A snapshot holds pages of two states | `snapshot.TestSourceWithPagesOfALaterStateIsRejected`; `pagestore.TestConcurrentViewsNeverMixStates`, `pagestore.TestStoreMatchesModel` |
| F6 | Two jobs use one temporary file | `snapshot.TestProgressOfAnotherStateIsIgnoredAndNoKeyIsReused`; `backup.TestEveryPointStaysExactAfterACrashAtEachStoreRequest` |
| F7 | Collection removes a fence | `replication.TestFormerOwnerCannotAcknowledgeThroughReplicasThatLostTheirFence` (log side); `stream.TestFencedWriterPublishesNothingAfterCollection`; `backup.TestPinOfAbsentForkIsReleasedOnlyAfterFencingIt` (tombstones are never collected); `cluster.TestOwnerPausedPastFailoverAnswersNothingStale` |
| F8 | Collection removes an upload before its commit | `backup.TestSweepDeletesOrphansButNoUnfinishedUpload` |
| F9 | A reader or fork loses its objects | `restore.TestCompactionAndCollectionAtAnyRequestKeepTheRestoreExact`, `restore.TestForkOfAForkRestoresThroughItsSourcesAndThenAlone`; `stream.TestPausedReaderDoesNotMistakeCollectedPacksForEndOfStream`, `stream.TestPackOutlivesItsLastStoredReferenceByGracePeriod`; `backup.TestReaderSurvivesCollectionOfItsPlannedObjects`, `backup.TestForkOfForkSurvivesDeletionAndExpiryOfItsSources` |
| F10 | A former owner releases its successor's lock | there is no lease and no conditional DELETE; `register.TestDelayedWriteCannotUndoALaterChange`, `register.TestSimulatedWritersAgree`; `backup.TestFormerOwnerNeitherCommitsNorDeletes` |
| F11 | New pages are absent from a segment | `restore.TestOmittedGrowthPageFailsTheDatabaseChecksum`; `engine.TestBytesMatchStockSQLite`; `pagestore.TestUnwrittenGrowthPagesAreLoggedAsZeros`, `pagestore.TestReplayRejectsIncompleteOrWrongTransactions` |
| F12 | Compaction accepts damaged input | `segmentstore.TestDamagedInputIsNamedAndNeverCompacted`, `segmentstore.TestWrongMergeIsRejected`; `objectstore.TestVerifiedReadsNameStoredDamage`, `objectstore.TestCorruptionInTransitIsNotDamage` (read level); `backup.TestDamagedMergeInputCommitsNoOutput`, `backup.TestWrongMergeIsRejectedAndKeepsItsInputs` |
| F13 | Truncated pages come back | `restore.TestShrinkAndRegrowIsExactAtEveryPageSize`; `engine.TestBytesMatchStockSQLite` (VACUUM, auto_vacuum=FULL with cache_size=5); `pagestore.TestShrinkAndRegrowNeverExposesOldPages` |
| F14 | Compaction drops inner txids | `restore.TestEveryTxidRestoresExactlyWithGetsAlone`; `backup.TestEveryTransactionSurvivesAllLevelsAndCollection` |
| F15 | Retention removes compaction's inputs | `backup.TestRetentionNeverOutrunsStalledCompaction` |
| F16 | Each level uploads the database again | `backup.TestCompactionBytesFollowTheChangesAndBulkMovesByReference` |
| F17 | A generation lacks its parent | `backup.TestEveryPointStaysExactAfterACrashAtEachStoreRequest`, `manifest.TestBrokenChainsAreNeverEncoded` |
| F18 | A missing snapshot restores as empty | `restore.TestDamagedSnapshotsFallBackToParentsUntilNoneIsLeft`; `backup.TestVerifyReportsDamageAndReturnsAfterTheNewSnapshot`, `backup.TestDamageToEachObjectKindIsRepairedOnADormantTenant` |
| F19 | A hole is taken for the end of the log | `restore.TestLostLastPackIsNotTheEndOfTheLog`, `restore.TestLostRangeGivesItsRecordedErrorAndNoTimestampCrossesIt`, `restore.TestDamageToAnyObjectGivesAnExactRestoreOrNamesTheObject`; `stream.TestLostPackIsNotMistakenForEndOfStream`, `stream.TestSealReplacesDamagedPacksFromLog` |
| F20 | An old or empty disk replaces the backup | `replication.TestOwnerOnOldThenEmptyDiskLosesNoAcknowledgedEntry`, `replication.TestRolledBackCopyDoesNotCount` (log side); `pagestore.TestDamagedPageReachesNeitherReaderNorLog`; `cluster.TestNodeReturnsOnAnOldOrEmptyDisk` |
| F21 | Upload time is used as commit time | `restore.TestTimestampResolvesToTheLastCommitOnlyOnceItIsProven`; `stream.TestLagRecoversAfterOutageWithCommitTimesIntact`, `stream.TestClosedTimeSurvivesClockStepAndRestart`; `cluster.TestTimestampsInsideAStoreOutageResolveByCommitTime` |
| F22 | The page at 1 GiB is mishandled | segments, snapshots and restore have no special case for the lock-byte page: it is stored and hashed like any other; `engine.TestDatabaseGrowsAndShrinksAcrossTheLockBytePage` (make test-sql-long); `pagestore.TestGrowingAndShrinkingAcrossTheLockBytePage`; `cluster.TestDatabaseThatCrossesTheLockBytePageRestoresExactly` |
| F23 | Rolled-back pages are shipped | `engine.TestRollbackAfterSpillReachesNeitherLogNorStore`; `pagestore.TestRolledBackSpilledPagesAreNeverLogged` |
| F24 | A savepoint rollback after a spill loses a commit | `engine.TestBytesMatchStockSQLite` (savepoint rollbacks after spills) |
| F25 | An unfinished commit is shipped | `engine.TestFailedCommitLeavesNoTrace` (there is no wal-index: a record is made only by a commit); `pagestore.TestLogErrorAtAnyPartAbortsTheTransaction` |
| F26 | A WAL reset goes unseen | cannot happen: there is no WAL, and wal_checkpoint has no effect (`engine.TestCommonConnectionPragmasWork`) |
| F27 | A checkpoint hides a commit | `engine.TestConcurrentWritersQueueDuringCheckpoints`; `pagestore.TestCommitsProceedDuringEveryStepOfCheckpoint` |
| F28 | A commit is never noticed | `stream.TestFirstCommitAfterIdleShipsAtOnceAndThenWriterIsSilent`; cannot happen: the commit itself appends to the log; nothing polls a file |
| F29 | Power loss drops a shipped commit | `simulation.TestSeedsPreserveSafetyAndLiveness`, `simulation.TestDefectsAreDetected` (log side: lost unsynced writes); `stream.TestOnlyDurableEntriesArePublished`; `pagestore.TestCheckpointWritesOnlyDurableTransactions`, `pagestore.TestPowerLossAtEveryFileOperationLosesNoDurableTransaction` |
| F30 | A page size other than 4096 fails | `restore.TestShrinkAndRegrowIsExactAtEveryPageSize`, `snapshot.TestSnapshotRoundTripsAtEveryPageSize`; `engine.TestBytesMatchStockSQLite`, `engine.TestCreateFileHonoursItsParameters` (all eight page sizes); `pagestore.TestStoreMatchesModel`, `patch.TestEncodedAndComposedPatchesReproduceEveryImage`; `cluster.TestEveryTransactionOfRandomSQLRestoresExactly` |
| F31 | Closing a descriptor drops POSIX locks | cannot happen: SQLite's locks are in-process page store views and transactions, not POSIX locks |
| F32 | Closing the last connection removes the WAL | cannot happen: closing a connection touches no file |
| F33 | SQLite's checkpoint races a WAL reset | cannot happen: SQLite's WAL code never runs (`engine.TestImportedWALFileKeepsItsBytesAndMode`) |
