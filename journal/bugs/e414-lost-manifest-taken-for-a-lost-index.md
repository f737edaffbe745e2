# e414. A lost manifest ended the collection of an abandoned stream

**Found by:** an independent tester

**Symptom.** While one tenant's manifest was lost, nodes logged that a failed node's intact index was lost, and never deleted its packs.

**Cause.** `CollectAbandoned` wrapped the manifest's error, which satisfied `IsIndexLost`.

**Fix.** The manifest's error is reported as text, so the collection is retried.

**Test.** `TestLostManifestIsNotReportedAsALostIndex` in `internal/log/stream`.
