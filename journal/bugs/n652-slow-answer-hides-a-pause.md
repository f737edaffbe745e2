# n652. A slow answer of the store hides a pause

**Found by:** an independent tester.

**Symptom:** A node was paused for 5 s with its clocks stopped, and committed a DELETE. The store's next answers took 5 s to arrive. A time 2.5 s before the DELETE then selected it, for good (P3, C16).

**Cause:** The `Date` of a slow answer may be from any moment of the request, so it contradicts no clock. The node took that for agreement, and the range of the pause began after the DELETE.

**Fix:** A range begins at the last answer that rules out a pause of over a second. Only such an answer, or a contradiction, settles a step of the machine's clock. The cost: after slow answers, a range reaches further back.

**Test:** `TestSlowAnswerOfTheStoreConfirmsNoCommitAfterAPause`.
