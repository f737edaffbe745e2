# n905. A marked layer was never rebuilt from its parity

**Found by:** an independent tester

**Symptom.** During an upgrade, a node of the previous release marked a merged layer with one flipped byte. After the upgrade its txids stayed lost, although its parity was intact (P8).

**Cause.** A scrub repaired a marked segment only if its damage had grown or had left no txid unreadable.

**Fix.** Open.
