# n905. A marked layer was never rebuilt from its parity

**Found by:** an independent tester

**Symptom.** During an upgrade, a node of the previous release marked a merged layer with one flipped byte. After the upgrade its txids stayed lost, although its parity was intact (P8).

**Cause.** A scrub repaired a marked segment only if its damage had grown or had left no txid unreadable.

**Fix.** Each scrub first tries the parity of every marked layer, and replaces the layer without a new generation. Making it a finding was rejected: a rewrite that fails would start one repair after another. Cost: a scrub reads each marked layer once more.

**Test.** `TestMarkedLayerIsRebuiltFromItsParity` in `internal/backup`.
