# x3. The mark of a deleted tenant was said never to expire

**Found by:** an independent tester.

**Symptom:** The dialog, the receipt and the list said "Never", but the point went with the tenant's backup.

**Cause:** They showed only the mark's own expiry.

**Fix:** `formatMarkExpiry` gives the earlier of that and the end of the backup, also for an expiring fork. The dialog and the receipt advise a fork. The API's `expires_at` remains the mark's own, because an undeletion or another retention changes the end of the backup.

**Cost:** One status request before the dialog.

**Test:** `TestDeletedTenantOffersOnlyWhatCanSucceed` in `test/console`.
