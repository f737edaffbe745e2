# j5. A replay of a node's own log overwrites its checkpoint

**Found by:** reading

**Symptom.** None was shown. A restarted owner applies its log to its files without keeping their earlier state.

**Cause.** That is the owner's ordinary checkpoint. By reading, `checkRole` allows it only if no ownership and no generation starts after the files. Known damage starts a repair generation, and another owner a new ownership, so in both cases the files are retired and proved. The log's records are released only after their segments were read.

**Fix.** One path escaped that check: files that had replayed their log for a lost claim became a standby. See [j1](j1-retired-files-reported-as-last-copies.md). Undetected damage can still cost the checkpointed txid, as at any commit; preventing that would take a full restore before each checkpoint.

**Test.** `TestFilesOfALostClaimBecomeAStandbyOnlyIfTheirCheckpointIsTheHead` in `internal/control/localcopy`.
