# t355. A write that the kernel does not tell from a checkpoint is found late

**Found by:** a review of the fix of [t213](t213-overwrite-beside-a-checkpoint.md).

**Symptom:** A program other than SQLite changes a followed file through a mapping, below the file system, or beside a checkpoint while its descriptor looks like a connection's. Later txids lack that change until a commit to the page, or an audit, finds it.

**Cause:** inotify names neither the writer nor the offset. "Beside a checkpoint" means between two of the agent's reads, so a paused agent widens it.

**Status:** Open. Only [reading every page](../attributing-writes.md) after each checkpoint would close it.

**Test:** `TestWriteThroughAnOldDescriptorBesideACheckpointIsCaptured` in `test/agent`.
