# n1659. A lost reply made the console restore twice

**Found by:** an independent tester.

**Symptom:** The connection of a restore was closed before its reply. The restore ran twice, and the undo txid on the page did not undo it (C1, K25). If a gateway answered 504 with its own JSON, the page said that the completed restore had failed.

**Cause:** Chromium repeats a POST by itself if a reused connection closes without a reply. The page also took any JSON error for that of a node.

**Fix:** Open.
