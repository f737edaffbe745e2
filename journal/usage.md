# Usage and verification records

Billing needs counts that survive moves and crashes, without a store request for each tenant. An auditor needs every verification, where the manifest had only the time of the last.

| Option for usage | Result |
|-|-|
| Counters in the manifest | A write for each tenant and interval, no periods, and nothing after expiry |
| Sum the commit log | Exact for commits, but it has no reads, expires with retention, and takes requests for each tenant |
| One object for each node and hour, overwritten | A delayed PUT moves it back, and it needs its own mirroring and expiry |
| One record for each tenant in the audit log's mechanism | Two fsyncs for each tenant and interval |
| **Batches in that mechanism** | Chosen. It already has the second copy, merging, expiry, mirroring and the removal of duplicates. |

A checkpoint every 30 s bounds the loss, but a month of them is 86,400 entries for an active tenant. So each process also writes one summary an hour, 720 a month, into a second log. A report takes an hour of a process from its summary if all parts are there, and otherwise from its checkpoints. A small record that opens the hour tells it where a summary is missing. A checkpoint is never repeated after an error, since it may still land; a summary is, because its parts are numbered.

Uploading each checkpoint at once cost a light tenant on a node of 40 $0.089 a month, against a limit of $0.05, and four logs listed the bucket every minute for a merge. Checkpoints are now uploaded every 5 minutes, and the merging node lists a log after its own uploads, or else once in a day divided by the number of nodes.

A change of sizes alone waits up to 5 minutes for a checkpoint. Without that, a failover on 40 nodes made every new owner write one, 76 further calls between nodes.

Counts are attributed to the tenant's first use in the interval, not to the checkpoint's time. With the latter, a report "until now" would miss what its own flush has just written.

Sizes come from the manifest and the stream's tail in memory. At first the manifest did not hold the size of archived generations, so each owner read each archive once: a request for each such tenant after every restart or move. The reference to an archive now has that size, and only archives from before format 5 are still read.

`BenchmarkReadDay` reads a day of 20,000 tenants that are active in every hour, from memory, with every record stored twice, on a busy machine:

| Version | Fleet | One tenant |
|-|-|-|
| Entries as JSON, read through the log's ordered pages, which read objects again | 6.6 s | 3.5 s |
| Entries as varints, and each object read once, in parallel | 0.65 s | 0.45 s |

I did not measure the two changes apart. The time grows with the period, and one tenant costs almost as much as all: daily summaries would be the next step.

Verifications are one record each, since the log's index finds a tenant's. They are appended in the background, because a restore that finds damage runs while the position is frozen.
