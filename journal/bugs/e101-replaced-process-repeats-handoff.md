# e101. A replaced process commits its old handoff

**Found by:** an independent tester.

**Symptom:** An owner was cut off during the manifest write of a move, and a new process with its node id took over. The old process later committed the move at its old txid. Synced commits vanished and their txids were reused.

**Cause:** The new process rewrote the manifest of the detached tenant, but left `writer` alone. The old swap conflicted, and the old process reloaded, still counted as the owner, and applied its change again.

**Fix:** The rule for all replaced writers is in `control/tenant/fencing.go`.

- Every write of an owner sets `writer`: creation, claim, load and `Committer.Update`. A load refuses to overwrite a later incarnation.
- The first change of an incarnation is written even if it is empty ([e106](e106-late-retention-write.md)).
- A client's change is acknowledged only if ownership is confirmed after the write ([e103](e103-revocation-spans-a-fence.md)).

The other changes that a replaced process can still commit were read one by one. Expiry, pins, compaction and marks are checked against the manifest in their swap, so they are as valid as just before the restart. An undeletion detaches first. The sweep of orphans was not safe: it could list an upload that the successor had not committed yet as garbage. It now reads the stream index after its listing, and stops unless its own epoch is open. That costs one read for each sweep that finds an orphan.

Rewriting every manifest at each start was tried and dropped. It adds nothing to the above, and a restart would no longer be free of manifest writes.

**Test:** `TestReplacedProcessCannotRepeatItsHandoffOrDeletion` in `test/lifecycle`, and `TestReplacedSweeperLeavesTheUploadsOfItsSuccessor` in `internal/backup`.
