# w7. A lost latest point shows as up to date

**Found by:** an independent tester.

**Symptom:** With its latest point destroyed, a tenant showed "Up to date", and later times previewed the lost txid.

**Cause:** The figure used only the lag. The preview compared the typed time with the lost ranges, but not the txid that it resolved to.

**Fix:** The figure shows a lost or damaged latest point, with the last restorable txid. The preview checks the resolved txid too.

**Test:** `TestLostLatestPointIsShownAndNoLaterTimeSelectsIt` in `test/console`.
