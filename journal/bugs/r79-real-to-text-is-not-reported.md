# r79. Imported views printed more digits, unreported

**Found by:** an independent tester.

**Symptom:** A view gave `3.3000000000000003` for the source's `3.3`.

**Cause:** The report covered only generated columns and indexes.

**Fix:** Any view or trigger gives `real_to_text`, since even an assignment to a `TEXT` column converts.

**Test:** `TestDialectOfViewsAndTriggersIsReported`.
