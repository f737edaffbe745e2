# Failing seeds about destroyed last copies

These verdicts come from the traces and the code. No seed was replayed, no test confirms a cause, and neither the product nor the oracle was changed. Times are simulated minutes and seconds.

| Seed | Report | Evidence | Verdict |
|-|-|-|-|
| 5687 | Retired database, txid 2, at 2:02 | A fork of a fork. Its source's snapshot was deleted at 0:11. Txid 2 restores at 2:29. | Not lost in the run, but probably unsafe: see below. |
| 14225 | The same, txids 13 to 16, at 1:35 | A fork of a fork. Its source's snapshot was deleted at 0:59. All four restore at 2:13. | As 5687. |
| 6837 | The same, txid 6, at 1:10 | Its source's snapshot was deleted at 0:44. Txid 6 restores at 1:22. | Not lost then. Probably as 5687; the source's origin was not established. |
| 2166 | The same, txid 10, at 1:50 | A fork of a fork. Two snapshots of its source were damaged by 0:59. Txid 10 **fails** verification at 2:10, and restores at 2:44. Txid 7 is listed and fails at 2:44. | Unrestorable for a time. The cause is open, as is the failure of txid 7. |
| 4996 | The source's retired database, txids 59 and 60 of a fork, at 2:02 | A snapshot of the source was truncated at 1:31. At 2:03 the fork finds no files for its pending snapshot. No restore of either txid precedes its expiry at 2:10. | **Probably lost. Not fixed.** |
| 1333 | The source's manifest, txids 12 and 13 of a fork, at 1:53 | Snapshots of the source were damaged at 0:23 and 0:53. The fork expires at 2:16, before the next restore. | **Probably lost.** It resembles [seed 4757](triage-expiry.md), and predates that fix. |
| 8487 | The same, txids 215 to 220, at 2:35 | The snapshot of the fork's base was damaged at 1:51. Txid 218 restores at 2:27. At 2:48 txid 224 fails on that snapshot. | **Lost.** It also resembles 4757 and predates its fix. |
| 11507 | Retired database, txid 6, at 1:32 | Byte 10679 of 10902 in the layer of txids 1 to 3 was flipped. The layer is never rewritten. At 2:47 txids 3 to 6 restore, and 1 and 2 do not. | Not lost. The oracle requires more of a layer than a restore reads. |
| 2147 | The same, txid 5, at 0:21 | Byte 2650 of 2845 in the layer of txid 2 was flipped, and txid 3 is a reset. The layer is repaired at 0:25. Txid 5 restores at 2:59. | Not lost. Probably as 11507. |
| 7556 | The same, txid 10, at 1:13 | The layer of txid 6 was damaged at 0:54, and resets follow that txid. Txid 10 restores one second after the removal, with no upload of the tenant's data between. | Not lost. Probably as 11507. |
| 869 | Pack 37, txids 48 to 57, at 1:30 | Pack 36 was truncated at 0:17. After an accepted loss, the status lists a gap from txid 47. | An intact pack is deleted, whose txids are listed as lost. **Not fixed.** The copy that gave the oracle txid 47 was not identified. |

## Open

- **A later restore does not make a report false.** `release.checkPathIsRetained` and `provePresentPages` check only that the tenant itself depends on its source. If that source is a fork with a damaged snapshot, the restore continues into an ancestor that nothing pins. The proof passes, and the point then lasts only until that ancestor expires it. The oracle checks each link, and both proofs should too. A test can extend `TestPathThroughAnUnpinnedSourceIsNoProof` with a shared fork of its fork.
- The collector proves only the retired tenant's own states, and accepts an expired one without a read. It does not prove the pinned txids that the files can still provide. This is the suspected cause of 4996.
- Seeds 1333 and 8487 need a replay on the fixed expiry.
- Keeping the packs of a gap until the gap expires would cover 869.
