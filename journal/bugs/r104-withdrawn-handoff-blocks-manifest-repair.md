# r104. A withdrawn handoff keeps a lost manifest from being rewritten

**Found by:** a developer, in a review of the fix of [e134](e134-outage-during-move.md).

**Symptom:** An outage stopped a move before its write, and the store returned without the manifest. The owner went on serving, and never rewrote it.

**Cause:** The committer still held the handoff as a swap that might take effect, so it did not trust its memory.

**Fix:** A successful withdrawal tells the committer. Clearing the swap after each unsent attempt was rejected: until the withdrawal, the target may still be asked to commit the handoff.

**Test:** `TestOwnerRecreatesALostManifestAfterAWithdrawnHandoff` in `test/lifecycle`. `TestChangeWhoseWriteArrivesLateIsNotWithdrawn` checks the other direction.
