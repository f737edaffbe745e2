# Console

Support must get from a customer's sentence to an exact database in a minute. Only the chosen options were built, so the others have no measurements.

## Write activity

No stored object counts commits per period.

- Deriving rates from segment ranges needs no request, but compaction merges hours into one segment, so bursts disappear.
- A histogram in the manifest costs bytes on every commit of a manifest, and fixes the resolution.
- Chosen: txids are consecutive, so resolving the 65 boundaries of 64 bars gives exact counts at any zoom. Bisection skips idle periods, and four requests at a time leave connections for the preview.

With 1,001 commits on the emulator's `s3` profile, three page loads made 57, 52 and 48 such requests. The page appeared after 1.8, 1.0 and 1.0 s and the bars after 3.9, 2.4 and 2.4 s. The machine was heavily loaded by other work. A long history was not measured. A bar with one end in a lost range is omitted.

The fleet page, with a stubbed reply for 20,000 tenants and 400 nodes, reloaded in 0.43 s (one run, same machine), so its table has no pagination. The [operations trial](operations-trial.md) repeats that with real tenants.

## Downloads and sessions

`fetch` with a bearer token would put the file in a Blob, and the file system API exists only in Chromium. A navigation streams to disk but cannot carry a header, hence a session cookie. The navigation runs in a hidden frame, from which the page reads an error; a second cookie signals success. A test checks that bytes of a response that declares 60 GB reach the disk while it is still open.

Sessions are signed instead of stored, so any node accepts them during a store outage. The cost is that one session cannot be revoked alone.

## Mistakes in the first version

- It sent the previewed txid without checking the tenant. If the name was deleted and created again meanwhile, that txid would select another database. The page now compares the checksum and commit time again directly before an action. One round trip remains unprotected, because the API has no precondition on the tenant id.
- The screenshots showed lag labels that read as cumulative ("≤ 2 s"), the undo txid above the restored txid in the receipt, and a lost point explained by a paragraph with txids to retype. They are now ranges, a last line, and two buttons.
