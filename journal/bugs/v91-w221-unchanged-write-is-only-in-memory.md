# v91, w221. A write that changes nothing is only in memory (v91 partly fixed)

**Found by.** Independent testers.

**Symptom.** A revert overwrote a later write of the value that the mistake had set, and reported no conflict: after a move or a restart (v91), or during the upgrade from 0.4 (w221).

**Cause.** Such a transaction takes no txid, so its rows wait in the owner's memory for the next commit's summary. During the upgrade they were not even kept there.

**Fix.** They are always kept. An owner that hands the tenant over or stops stores them in the manifest, with the txid that they follow, and an owner that loads the tenant at that txid takes them back.

**Open.** A crash before the next commit still forgets them, as does a stop or move that cannot write the manifest within 5 s.

| Option | Verdict |
|-|-|
| A log entry before the reply | The complete fix, and not built. Replicas, packs, the recovery of a log and the mirror would each have to carry an entry without a txid. |
| A manifest write before the reply | Puts the store on the path of each unchanged save, also in an outage |
| A lasting marker for each table | After any crash, every revert of a table that has had one unchanged save would be `unverified`. |

**Cost.** One manifest write in the pause of a move, and at a stop, for a tenant that has such rows. The field needs format 6.

**Tests.** `TestWriteThatTookNoTxidOutlastsMoves`, `TestWriteThatTookNoTxidOutlastsARestart`, `TestUnchangedWriteIsPendingBeforeTheClusterIsUpgraded`. `TestWriteThatTookNoTxidOutlastsACrash` is expected to fail.
