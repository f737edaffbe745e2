# Console

Support must get from a customer's sentence to an exact database in a minute. Only the chosen options were built, so the others have no measurements.

## Write activity

No stored object counts commits per period.

- Deriving rates from segment ranges needs no request, but compaction merges hours into one segment, so bursts disappear.
- A histogram in the manifest costs bytes on every commit of a manifest, and fixes the resolution.
- Chosen: txids are consecutive, so resolving the boundaries of the bars gives exact counts at any zoom. Bisection skips idle periods, and four requests at a time leave connections for the preview.

With 1,001 commits on the emulator's `s3` profile, three page loads made 57, 52 and 48 such requests. The page appeared after 1.8, 1.0 and 1.0 s and the bars after 3.9, 2.4 and 2.4 s. The machine was heavily loaded by other work. A long history was not measured. A bar with one end in a lost range is omitted.

The fleet page, with a stubbed reply for 20,000 tenants and 400 nodes, reloaded in 0.43 s (one run, same machine), so its table has no pagination. The [operations trial](operations-trial.md) repeats that with real tenants.

## Downloads and sessions

`fetch` with a bearer token would put the file in a Blob, and the file system API exists only in Chromium. A navigation streams to disk but cannot carry a header, hence a session cookie. The navigation runs in a hidden frame, from which the page reads an error; a second cookie signals success. A test checks that bytes of a response that declares 60 GB reach the disk while it is still open.

Sessions are signed instead of stored, so any node accepts them during a store outage. The cost is that one session cannot be revoked alone.

## Mistakes in the first version

- It sent the previewed txid without checking the tenant. If the name was deleted and created again meanwhile, that txid would select another database. The page now compares the checksum and commit time again directly before an action. One round trip remains unprotected, because the API has no precondition on the tenant id.
- The screenshots showed lag labels that read as cumulative ("≤ 2 s"), the undo txid above the restored txid in the receipt, and a lost point explained by a paragraph with txids to retype. They are now ranges, a last line, and two buttons.

## Find and undo

**Newest first.** The commit log is listed oldest first, but the mistake is usually recent, and "All" may span billions of commits.

- Paging from the start shows the least useful page first, and the timeline would mark the oldest 200 schema changes.
- An `order` parameter would need a second scan direction on the server.
- Chosen: the page reads txid windows that grow eightfold towards the past, and bisects one that has over 1,000 matches. Against a stub with 5 billion commits whose 1.2 billion matches end 3.8 billion commits ago, the first page took 30 requests. Shrinking and growing again instead of bisecting took 74. Without a filter it takes one.

**Large commits.** A fixed threshold marks everything in a batch workload and nothing in a small tenant. A high percentile alone hides the mistake in a short history, where the mistake is that percentile. So the threshold is ten times the median, raised above the 95th percentile once there are 100 samples.

**Following the present.** The first timeline divided its view into 64 equal bars, so an advance moved every boundary and cost up to 64 requests; that is why it did not advance. Bars now start at multiples of a round duration, and the txids of their boundaries are cached. The commit list does not move by itself, because a row would move under the pointer.

**Queries.** A session holds the admin token's rights, so the console builds the path `/db/NAME@TXID/` itself, and forwards no SQL route. The first version read a cursor and stopped after 200 rows, but a node sends no row of a result over 32 MiB. So a `SELECT` is wrapped in a `LIMIT`. SQL routes have no `expected_id`, so the page checks the tenant's id before it shows rows.

**Exact values.** `JSON.parse` rounds a key above 2^53 and turns `1.0` into `1`, which would show a changed row as unchanged. A reviver tags such numbers with their source text.

**Many tenants.** The page calls the same functions as a tenant's page, 16 tenants at a time, and undoes from the same records of the tab. Two traps: repeating a partly failed restore would replace the undo txids of the tenants that had succeeded, and repeating an undo would redo. The plan skips both.

**Times.** `make bench-console-undo` has a tenant with 1,000,000 rows and 100,000 commits, in whose middle one updates 20,000 rows. It ran three times on the emulator's `s3` profile, on a shared machine at a load of 30 to 190. The first run ended before its last steps.

| Step | Seconds |
|-|-|
| The page with its commit list | 0.17, 0.27, 0.30 |
| Then its bars and highlights | 1.1, 2.0, 2.5 |
| Filter by table, with the typing delay of 0.3 s | 0.55, 0.78, 0.72 |
| First page of the diff | 0.36, 0.63, 0.72 |
| Dry run of the revert, which reads the 50,000 later commits | 10.9, 16.0, 13.1 |
| The revert | 11.0, 20.5, 14.4 |
| Tables, and 200 rows of the largest | 0.17, 0.41, 0.20 |

| 300 tenants, one run each | 4 at a time | 16 at a time |
|-|-|-|
| Mark, which the browser's six connections limit | 34 s | 23 s |
| Dry run of a restore | 2.7 s | 2.4 s |
| Restore | 52 s | 19 s |
| Undo, with its dry run | 52 s | 20 s |

Dry runs were first asynchronous, like the calls themselves. Each edit in a dialog then left one running on the node. They are now synchronous, and end with their request.

## Faults

With two of three nodes killed, the survivor reported "0 of 2 log replicas keep up", which a slow replica also causes, and counted its tenants as protected. It now asks its replicas in that state only, and the fleet summary names its tenants as `down`.

A read of history gives up on the store after 15 s. Shortening that for the console would fail reads that a brief fault only delays. The page instead asks `/healthz`, which answers within 0.7 s, and repeats its failed reads once the store is back.

## Rules in detail

An action uses the previewed txid, not the typed time. A fork, restore or revert continues if you leave the page, and the tab shows its progress or receipt when you return. It keeps the receipt of its last change until you sign out, or until another one may have taken effect.

A commit is large from 10 times the median row count of the period's last 200 commits, unless one in 20 of them is as large. The timeline marks the last 200 of each kind.

With 20,000 tenants on 8 local nodes (`make bench-console`), the fleet page took 0.3 s, a search 0.5 s and a tenant's page 0.7 s. The journal has the conditions. With 100,000 commits (`make bench-console-undo`), a filter or a page of a diff took under 1 s, and restoring 300 tenants 19 s.
