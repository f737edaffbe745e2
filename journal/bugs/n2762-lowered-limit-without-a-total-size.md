# n2762. Without a total size in Content-Range, a read can go on failing after the store's errors end

**Found by:** an independent tester, as a remainder of [n2742](n2742-content-range-without-a-total.md). No earlier release has it.

**Symptom:** A proxy sent `*` as the total size in `Content-Range`, and answered the first 8 reads of a name's objects with 502. All 3 restores failed after 15 s with `the object was replaced while it was read` (O20). They passed with the total size, and before reads were resumed. With chunked responses of which 30% were cut, 1 of 10 restores failed.

**Cause:** After four passed probes, each control round lowers the response limit, so the next attempt requests a range. No response has stated the size, so that attempt resets the limit and fails, which starts another round. The read succeeds only if a retry precedes that round.

**Fix:** After such a range, the read requests the whole object until a response states its size. No cost is known.

**Test:** `TestGetOutlastsErrorsWithoutATotalSizeInContentRange` in `internal/store/objectstore`.
