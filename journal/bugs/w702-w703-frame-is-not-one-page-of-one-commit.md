# w702, w703. A frame was taken for one page of one commit

**Found by:** an independent tester.

**Symptom:** A file of the checksum VFS restored with wrong checksums (w702). With `psow=0` each commit gave several txids (w703).

**Cause:** That VFS adds checksums only when it writes the database file. Without powersafe overwrite, SQLite repeats a commit frame up to a sector boundary.

**Fix:** A file with 8 reserved bytes is refused, as by an import, also if a `VACUUM` adds them later. A repeated commit frame belongs to its commit, unless the commit counter has counted it.

**Cost:** Such files are no longer followed. Where the counter is unknown, a commit that rewrites only the previous one's last page, unchanged, shares its txid.

**Tests:** `TestFileWithPageChecksumsIsRefused` and `TestPaddingFramesBelongToTheirCommit` in `sqlite/walreader`.
