// Package judge decides from a history alone whether the promises in docs/use/guarantees.md held.
// It applies these checks:
//
//   - txid_meaning, refused_request: Each txid comes from one request that was not refused, and has one commit time
//     and checksum. An unanswered VACUUM or in-place restore may explain several.
//   - linearizability: Each tenant's commits, reads and exports have a sequential order that respects real time, by
//     Porcupine.
//   - content, bytes: Every query, export, restore and diff equals the replayed SQL at its txid. All files of a
//     txid are byte-identical and pass integrity_check. The report counts separately the restores that damage left
//     without an expected content.
//   - commit_log: Each listing has exactly the commits that its filter selects, up to the last acknowledged one,
//     with the row counts of the replayed SQL.
//   - undo: A revert or table restore is one transaction with the model's rows and counts, so it keeps later writes.
//     Its repetitions with one attempt id commit at most once, and have one reply.
//   - mark: An acknowledged mark stays listed and never moves. It restores its txid, also after the history around it
//     has expired.
//   - position: backup_txid never decreases, never exceeds commit_txid, and after sync covers all earlier commits.
//   - timestamp: The answer committed at or before the timestamp, and the next txid after it.
//   - restorable: A published point fails only on damaged data or during a store fault, and leaves no file.
//   - damage_report: Only damaged objects are reported, and not again after their repair. Each repair has a cause.
//     After the last verify, every point that fails is in lost.
//   - log_retention: A damaged pack loses nothing of a tenant whose owner neither changed nor failed.
//   - parent_link: Each generation names its parent at its own base txid and checksum. Links never change.
//   - liveness: Within --liveness-timeout, every tenant writes and publishes after faults, most serve SQL during a
//     store outage, and damage is repaired.
//   - process_exit: No process exits by itself, except a node that refuses to start on a full disk.
//   - coverage: The run completed its audit, reached the --min-* counts, and had each main kind of request
//     acknowledged.
package judge
