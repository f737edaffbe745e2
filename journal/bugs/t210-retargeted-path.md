# t210. A path that leads to another file is not noticed

**Found by:** an independent tester.

**Symptom:** After `ln -sfn` on a database or one of its ancestors, or the rename of an ancestor, the agent kept the former file. No later commit was backed up, every later time resolved to the former file, and a cutover would have fenced that one.

**Cause:** Only inotify events of the file and its directory told of a replacement.

**Fix:** The reader compares the path with the open file before each watermark and fence, and every 100 ms while it reads commits. A difference starts a resync from the last comparison that matched.

**Test:** `TestPathThatLeadsToAnotherFileResyncs` in `test/agent`.
