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
