# s64. `node remove` fails in an emptied bucket

**Found by:** a developer, from an untried lead.

**Symptom:** It gave `not_found` for a dead node that blocked creations (O10).

**Cause:** It needed the stored record, which only a running node rewrites.

**Fix:** It uses the record that the node remembers, also to check that the other does not answer. No cost.

**Test:** `TestRemovalOfALostNodeUnblocksAnEmptiedBucket` in `test/lifecycle`.
