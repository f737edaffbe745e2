# e327. A refused import created its tenant

**Found by.** An independent tester.

**Symptom.** A file grew just after its last byte was sent. The command reported a refusal, and the tenant existed.

**Cause.** The HTTP client reads once beyond the declared length. That read failed the check for changes, when the node already had the whole body.

**Fix.** The reader checks before it releases the last bytes, and afterwards only reports the end of the file. No cost.

**Test.** `TestFileThatGrowsAfterItsLastByteWasSentEndsWithoutAnError`.
