# n902. An export reported a lost page as an outage

**Found by:** an independent tester

**Symptom.** The export of a shared fork, whose source had lost a snapshot chunk, exited with 6 and "unexpected EOF" at every attempt. It named no object (P11, O3).

**Cause.** The node read absent pages after it had sent the status 200, so it could only close the connection.

**Fix.** The export of a tenant that is not hydrated reads every page before it answers. Cost: its first byte follows that download, and the pages are read a second time from the local files, or from the store if the disk is full. Damage that appears between the two reads from the store still only closes the connection.

**Test.** `TestExportOfASparseForkNamesTheDamagedObject` in `test/lifecycle`.
