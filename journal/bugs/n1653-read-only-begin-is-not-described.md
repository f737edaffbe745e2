# n1653. BEGIN READONLY could not be prepared

**Found by:** an independent tester.

**Symptom:** With the Rust driver, a prepared `BEGIN READONLY` failed with a syntax error, although it runs if it is not described first (K2).

**Cause:** The engine parses that statement itself when it runs, but passed its description to SQLite.

**Fix:** It is described as a plain `BEGIN`. No cost.

**Test:** `TestReadOnlyBeginIsDescribed` in `internal/sqlite/engine`.
