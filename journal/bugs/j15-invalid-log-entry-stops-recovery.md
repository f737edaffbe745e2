# j15. An invalid log entry stopped a recovery for good

**Found by:** reading

**Symptom.** A log entry that did not continue its tenant's history failed every seal, and `accept-loss` answered that no loss was at stake. All tenants of the node stayed down.

**Cause.** Only a seal without a quorum could pass such an entry.

**Fix.** A seal leaves out an attach or detach entry at a txid that its tenant has passed, since it holds no commit. Any other invalid entry may be an acknowledged commit, so it counts as the lack of a quorum: health names the remedy, and `accept-loss` seals the other tenants' entries. The loss then starts at the dropped entry, so the copies are quarantined.

**Test.** `internal/log/replication/invalid_entry_test.go`.
