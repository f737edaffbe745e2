# j12. The extent of lost ranges

**Found by:** the simulation, and reading.

| Symptom | Cause and fix | Test |
|-|-|-|
| `lost` ended at the time of the last commit, although later timestamps failed too. | Those select that commit. The range now ends at the closed time. | `internal/backup/loss_listing_test.go` |
| A live tenant without files and with a damaged latest point listed no loss. | The note was outdated: its owner lists the loss. A tenant without an owner has no status, and its calls name the object. | `TestLiveTenantWithoutLocalFilesListsItsLossAndIsRepairedIfTheyReturn` |
| After a fast clock, the times of a gap cover real times at which intact commits were made. | Not changed. The txids are exact, and those commits carry later times than the range. A timestamp in it gives `timestamp_uncertain` with the candidates, so it does not restore, as listed. No promise is broken: C16 requires that refusal, and `restorable` has the intact txids. | `internal/backup/restore/loss_test.go` |

The rolled-back index has [its own file](j12-rolled-back-index-of-an-abandoned-stream.md).
