# v1. VACUUM evaluated expressions without a timeout

**Found by.** Reading.

**Symptom.** With `RAISE` in the condition of a partial index, VACUUM ran that condition for every row, and ignored its timeout.

**Cause.** VACUUM is exempt because it copies records without evaluating them. SQLite does so only if the two definitions compare equal, and `RAISE` equals nothing. Checks, generated columns and ordinary expression indexes were tried, and are copied.

**Fix.** VACUUM keeps its timeout if an index contains `RAISE`. Such a database may need a longer timeout.

**Test.** `TestVacuumThatEvaluatesAnIndexEndsAtTheTimeout`.
