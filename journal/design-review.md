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

## Left as it is

- `register`, `block`, `logfile`, snapshot progress and the replication protocol keep their own framing. Their layouts
  differ, and sharing one would change stored formats.
- Retry loops call `backoff` directly. They differ in delays, permanent errors and logging, which is nearly all of their code.
- The checker and the load generator have their own HTTP and Hrana clients: for independence, and for cost per request.
- `segment.DecodeInline` and several `Stats` methods serve only tests, which assert on them.
- `node.checkStreamIsUnused` repeats a check in `stream.OpenEpoch`, but runs before replica copies are created.
- `node` and `peer` have no unit tests and `tenant` almost none; the process tests under `test/` cover them.
- `engine`'s watchdog reaches private fields of the SQLite binding by reflection. Check it on each upgrade of the binding.
- An intact manifest, name binding or node record of a newer version is reported as `object_corrupt`. Packs, indexes and
  registers report an unsupported version. Align them before any of the first three gets a version 2.
