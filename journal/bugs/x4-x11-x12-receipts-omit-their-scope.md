# x4, x11, x12. Headings and receipts omitted what an action covered

**Found by:** an independent tester.

**Symptom:** With a table filter, the heading of Changes and the receipt of a revert named the whole transaction. The receipt of a table restore named neither its source nor what it replaced, and the copy of a revert's receipt lacked the skipped keys. A double click downloaded two files.

**Cause:** The texts were built from the txids and the result alone. A small download finished between the two clicks.

**Fix:** `formatScope` names the table in the heading, the button and the receipt. The other receipts have the missing facts. An action's button ignores the second click of a double click. The node, not the console, refuses to restore a table under the name of another one.

**Cost:** None.

**Test:** `TestRevertAndTableRestoreStateWhatTheyChange` and `TestDoubleClickStartsOneDownload` in `test/console`.
