# w9. Receipts vanish, and outdated results stay

**Found by:** an independent tester.

**Symptom:** A verification removed a restore's receipt and undo button. A preview and "No history is lost" stayed after a loss. Receipts stayed in `sessionStorage` after signing out.

**Cause:** The tab kept one operation for each tenant, drew its result and the preview once, and never removed the records.

**Fix:** The last restore is kept beside the last operation. A change of the lost ranges evaluates the previewed point again, and a verification's result is compared with each new status. Signing out removes the records.

**Test:** `TestReceiptOfARestoreOutlastsOtherActionsUntilSignOut`, `TestOpenPreviewAndVerificationFollowALaterLoss` and `TestSignOutRemovesReceipts` in `test/console`.
