# t82. An import accepted a repeated NULL in a unique NOT NULL column

**Found by:** an independent tester.

**Symptom:** A file for which `integrity_check` reports `non-unique entry in index` was imported, with only a note on the violated `NOT NULL`.

**Cause:** The proof of an index lets NULL repeat. SQLite does not if the column is `NOT NULL`.

**Fix:** A file whose rows violate a constraint gets SQLite's whole check.

**Test:** `TestRepeatedNullInAUniqueNotNullColumnIsRefused`.
