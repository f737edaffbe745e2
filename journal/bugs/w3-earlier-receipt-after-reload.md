# w3. A reload shows the receipt of the previous restore

**Found by:** an independent tester.

**Symptom:** After a second restore and a reload before its reply, the page showed the first receipt, whose undo button led to another txid.

**Cause:** The tab stored an operation only when the node had replied.

**Fix:** `operation.js` records the attempt first, with an unknown outcome. The earlier receipt returns only if the node definitely refuses the new restore. A late reply cannot overwrite a later attempt's record.

**Test:** `TestReloadBeforeTheReplyOfARestoreHidesTheEarlierReceipt` in `test/console`.
