# t81. A legacy rename left the children of a rebuild behind

**Found by:** an independent tester.

**Symptom:** After a rebuild on separate streams whose rename ran with `foreign_keys=OFF` and `legacy_alter_table=ON`, the children referred to `new_x`, which no longer existed. A view on the table makes the second pragma necessary.

**Cause:** The drop [moves the children](../dropped-parents.md#moving-the-children) to `new_x`, and with both pragmas SQLite's rename changes no reference.

**Fix:** The rename of `new_x` or `__new_x` to `x` runs with foreign keys on. Other renames are as in SQLite.

**Test:** `TestChildrenFollowALegacyRenameOfTheReplacement`.
