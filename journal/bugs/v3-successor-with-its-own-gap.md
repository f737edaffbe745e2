# v3. A former owner reused the txids after its successor's gap

**Found by:** a review of the fix of [k1](k1-removed-successor-reuses-txids.md).

**Symptom:** By the code: the bucket is emptied, and a removed successor had itself accepted a loss. Its txids then start 10^12 higher, where the former owner also continues, so published txids get a second meaning (P1).

**Cause:** Both gaps had the same distance.

**Fix:** From format 6, a manifest that is rewritten while a possible successor is silent has `unknown_successor` in its `owner`. The gap that ends this ownership skips 10^13 txids, which covers nine losses of the successor. A flag in the stream's loss was rejected, because it needs a new binary version of the index and of seals.

**Cost:** One field. A recovery's distance of 10^14 covers nine such gaps, instead of 99.

**Test:** The tests of `durability_txids_test.go` in `test/lifecycle` require that those txids are listed as lost. None lets the successor accept a loss.
