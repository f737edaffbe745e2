# w507, w614. An agent token read data and exhausted memory

**Found by:** an independent tester.

**Symptom:** A patch that copies one byte, and the hash of its result, gave any byte of a tenant. One high page number took 1 GiB.

**Cause:** Replies had hashes of pages that the agent had not sent. The index of staged pages was dense and not charged, and a page count was believed.

**Fix:** No reply has the hash or checksum of a relative patch's result. The index is sparse and charged to the tenant, and a commit or copy must bring the pages that it adds. Still open: whether a commit succeeds confirms one guess, so wrong results are limited to 8, and then one an hour, for each load of the tenant. Closing that needs a proof of the previous page in each patch, which agents of 0.5 cannot send, and a caller could pose as one.

**Cost:** A tenant whose limit is used up takes only resyncs for up to an hour.

**Test:** `TestRepliesToAnAgentDoNotRevealCommittedBytes` and `TestPageNumbersAllocateOnlyWhatWasSent` in `test/lifecycle`. `TestAgentCannotConfirmAGuessedByte` is expected to fail.
