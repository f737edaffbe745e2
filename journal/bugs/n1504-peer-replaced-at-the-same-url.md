# n1504. A recovery accepts a peer that was replaced at the same URL

**Found by:** an independent tester, as a lead.

**Symptom.** The check of [n702](n702-replaced-replica-seals-from-its-copy.md) passes for such a peer. By reading, a node that is still connected to the old process can then seal a log without acknowledged commits (P6). That loss was not reproduced.

**Cause.** Messages do not carry `process_id`, so only the URL is compared.

**Fix.** Open. Comparing the cached `process_id` was rejected unbuilt: every ordinary restart outdates it, and it does not identify the process behind a connection. The handshake would have to carry it.

**Test.** `TestPeerRejectsMessagesOfAProcessThatIsReplacedAtTheSameAddress` is expected to fail.
