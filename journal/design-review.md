# Design review

The packages were written in parallel against contracts, so the review looked for logic that existed twice, state that
nothing used, and imports across layers. Stored bytes did not change: the golden and compatibility tests pass unmodified.

## Repeated logic

| Logic | Copies | Now |
|-|-|-|
| Magic number, version and trailing checksum | 3 | `chain.Format` |
| Varint lists and length-prefixed strings | 3 | `chain.AppendUvarints`, `AppendString`, `Decoder` |
| SQLite magic and page size field, page sums, object checksum, create options | 2 each | `chain`, `engine.ValidateFileOptions` |
| Coalescing signal; broadcast channel; cancellable sleep | 2; 4; 9 | `contextutil` |
| Error that names an object; key replacement in messages | 7; 2 | `failure` |
| Key prefixes spelled outside their package | 7 | `pack`, `snapshot`, `register` |
| Delete batching above a store that already batches | 2 | `objectstore.Client.Delete` |
| Unlinked temporary file; store credentials for a child process | 2; 3 | `fsutil`; `emulator.Credentials` |
| In tests: in-memory log, external store, seed count | 2, 2, 5 | `streamtest`, `clustertest`, `testenv` |

Also removed: counters that nothing read, two unused functions, the registration of commands in `init`, and non-Linux
stubs in packages that compile only on Linux. `test/architecture` checks imports against the table in
`docs/architecture.md`. The table lacked the command, `timestamp` and the test support packages; no import broke it.
`funlen` limits production functions to 60 lines.

## Fuzzing

Thirteen targets were added, for 42 in all. `make fuzz FUZZTIME=5s` with 4 workers found one defect: the emulator accepted
an aws-chunked body one byte longer than declared, stored it truncated, and echoed the checksum of the whole body. It now
refuses the request. Five seconds per target is a smoke test, not a campaign.

## Does the manifest level off?

The driven-clock test had replaced a comparison of 15-day peaks with a 16 KiB bound. Its 5% comparison covered only stored
bytes and object count, so nothing checked the manifest's trend: with an injected leak of 20 bytes a day, the peak on
day 60 was 15,233 bytes, within the bound.

The old comparison was unsound too. A busy tenant's manifest grows for 30 days between archives, so adjacent 15-day windows
differ by phase. In two runs of 210 days its 30-day peaks stayed between 14,080 and 14,093 bytes from day 30 on. The test
now runs 90 days and also compares each tenant's mean manifest size over two 30-day windows, within 2% (12% for the
intermittent tenant, whose period is not 30 days). The injected leak fails it at 6.9%.

A first attempt also held stored bytes on days 60 and 90 within 5%, and failed at 5.9%. The cause is the random size of
the databases: the 30-day means up to day 210 range from 762 to 828 kB without a trend. That added check allows 10%.

## Second review

It read every production Go file at `bf06ae5`, but few tests. It asked of each error path whether a code that promises
no effect can follow an effect. No import broke the layers, and no function was unreachable. A clone detector found 146
pairs outside boilerplate: 96 import blocks, 37 declarations of the same shape, and 13 runs in functions, such as flag
registration. None was repeated logic. Reading found three small repetitions, which were merged.

These defects were reproduced by a test before their fix:

| Defect | Cause | Now |
|-|-|-|
| A committed statement returned `SQLITE_INTERRUPT` or `unavailable` | SQLite polls the progress handler every 1,000 instructions, summed over a statement's runs, also after the last one. The 100th run of one cached `INSERT` met it | A commit clears the interrupt; any later error except a constraint violation becomes `outcome_unknown` |
| An interrupted write kept its row in an open transaction | The same poll | The transaction is rolled back |
| `acknowledge: store` answered before publication | The request read a later txid after its own commit | The commit is awaited |
| `SELECT * FROM pragma_optimize` committed inside a query, which disarmed the watchdog | The function runs `ANALYZE` | It is refused |
| A script was refused with `backlog_full` after one of its statements had committed | The last statement's code was returned | `outcome_unknown` |
| `EMFILE` released records of the local log | Every read error counted as damage | Exhausted descriptors or memory do not |
| An intact pack or block of a newer version was `object_corrupt`, so repair would list it as lost | Each decoder decided separately | `failure.NewCorrupt` decides for all |
| The dry run behind `accept-loss` found a quorum that recovery lacked, so the command would refuse indefinitely | It ignored the proofs in packs above the index's mark | It reads them |

Random cancellation of 137,080 statements then gave 9,604 errors, none with a changed txid. Ten had no code; after a fix,
none of 5,127 lacked one. In five alternating runs of `BenchmarkPageStore` on a busy machine, the median transaction took
63 to 69 µs before these changes and 65 to 66 µs after, with 67 allocations in both.

These were found by reading and fixed; their races were not reproduced in a cluster:

- Delete, move and create could return `not_owner` after their manifest write, and undelete `backlog_full` after its
  restore. The entry node repeats a request by name, so a repeated delete could reach a new tenant of that name.
- A fenced owner authorised forks and issued tokens from outdated revocations, and accepted a move to itself.
- A shared route lookup, and the status lookup after a fork, could return another tenant of a reused name.
- A node record of a newer version was overwritten as damage. Manifests and name bindings were already refused.
- `bilberry sql` exited with the code for a repeatable command after part of a script had committed.

A test now fails if the private fields of the SQLite binding that the watchdog reads change.

## Left as it is

- `register`, `block`, `logfile`, snapshot progress and the replication protocol keep their own framing. Their layouts
  differ, and sharing one would change stored formats.
- Retry loops call `backoff` directly. They differ in delays, permanent errors and logging, which is nearly all of their code.
- The checker and the load generator have their own HTTP and Hrana clients: for independence, and for cost per request.
- `segment.DecodeInline` and several `Stats` methods serve only tests, which assert on them.
- `node.checkStreamIsUnused` repeats a check in `stream.OpenEpoch`, but runs before replica copies are created.
- `node` has no unit tests and `tenant` almost none; the process tests under `test/` cover them.
- A snapshot, a compaction or a token revocation may be repeated after `not_owner`. The result is one more generation,
  or, for a revocation of all tokens, that tokens issued during the request are revoked too.
- The checksum of a replica copy's metadata omits its version byte, so a copy of a newer version counts as empty, like a
  damaged one. Change that together with the first new version.
- `nodelog.ReadLastPosition` treats every read error as an absent record.
- `config` repeats part of `objectstore.ParseURL`, and the heap range of `engine`, to import neither.
