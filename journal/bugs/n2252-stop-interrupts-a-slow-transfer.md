# n2252. A stop interrupts a call whose transfers with the store advance slowly

**Found by:** an independent tester.

**Symptom:** A proxy limited the store to 185 kB/s for a tenant of 64 MB. SIGTERM then ended its download, move or past SQL after 5 minutes, although each had read 54 MiB without a pause (O8). So it did a snapshot at 360 kB/s, and one of 520 MB at 3 MB/s; both had sent more than their size, and neither was run without the signal. A second such download finished in 348 s despite the signal, so the result depends on when the first chunk ends. A download and past SQL of 520 MB at 1.5 MB/s finished too.

**Cause:** The fix of [n1654](n1654-stop-interrupts-long-requests.md) counts a transfer only once it is complete. Concurrent chunks share the bandwidth, so all can end after more than 5 minutes.

**Fix:** The store's client reports every 64 KiB of a body to `progress.RecordTransfer`. That counts as work only beyond the furthest earlier attempt of the same transfer in the same call, so a failing upload cannot delay a stop for ever. An upload is identified by its checksum. Cost: a call remembers up to 4,096 transfers.

**Test:** `TestIncompleteTransferRecordsWork` and `TestRepeatedFailingUploadRecordsWorkOnlyOnce` in `internal/store/objectstore`. They use the real client, which the former expected failure only imitated.
