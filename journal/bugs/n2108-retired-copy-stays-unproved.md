# n2108. `doctor` fails for hours after an emptied bucket is rebuilt

**Found by:** an independent tester, with moves under load.

**Symptom:** A bucket was emptied just after a move. Every tenant was rebuilt, but `doctor` and `/healthz` kept reporting a retired copy with commits that no backup has (O15, O16).

**Cause:** The proof of that copy met the missing manifest, which counted as final. The next attempt was due after a quarter of `verify_interval`.

**Fix:** Such a proof is repeated after 1 s, and then at doubling intervals of up to 30 minutes. The cost is those reads of the manifest.

**Test:** `TestRetiredCopyIsProvedSoonAfterItsManifestIsRebuilt` in `test/lifecycle`.
