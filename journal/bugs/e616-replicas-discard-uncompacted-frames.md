# e616. One lost pack and one lost machine lost commits that both replicas had held

**Found by:** an independent tester

**Symptom.** A pack was lost ten seconds after its upload, and then the owner's machine. The claim failed with `object_missing`, although both replicas had run throughout.

**Cause.** A replica discarded its frames once the stream index covered them, and its whole copy at the seal. Until compaction, the pack and the owner's disk were the only copies.

**Fix.** Each append now says how many released bytes still have uncompacted pieces, in a field that earlier releases ignore. A replica keeps them, up to `max_log_bytes` and while more than three times `min_free_disk_bytes` are free. After a seal it keeps its copy until the epoch's pieces are compacted. It reads their packs two suspect timeouts after the seal, and again for as long as the stream is abandoned. A damaged piece is encoded again from the frames and written to its former byte range, so no index, cache or reader has to change.

Replacing the piece by a segment in the index was rejected: a reopened stream's index belongs to its writer, and claimers cache an abandoned one. A pack that is rebuilt from nothing has no directory, since a partial one would hide events after an index rollback. It gets a checksummed trailer instead, by which `bilberry inspect` validates it. A piece whose encoding has another length than the original, as a different compressor could cause, is not repaired. A replica that joins is backfilled only from the released offset, so until the next compaction it lacks the earlier frames; the former members [keep them](n602-restarted-replica-discards-frames.md). They are missing only if those members' disks are gone or short of space too, while the store has destroyed its only copy, which is the limit of P1 and P6. A drain reads and repairs the pieces of its sealed copies first.

Cost: a replica holds up to one compaction interval of each log, and reads the uncompacted packs once after each restart or failover of their owner.

**Test.** `TestReplicasReplaceAPackThatIsLostWithItsOwnersDisk` in `test/lifecycle`. `TestLostPointWithinASkippedRangeIsRecoveredAndListedAgainAfterDamage` needs its packs to stay lost, and now refuses their upload.
