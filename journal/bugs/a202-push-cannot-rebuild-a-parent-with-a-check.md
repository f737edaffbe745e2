# a202. A push cannot rebuild a parent that has a CHECK

**Found by.** An independent tester, with `drizzle-kit push`.

**Symptom.** The `DROP TABLE` of a rebuild failed with "no such column: __new_users.age".

**Cause.** The drop [moves the children](../dropped-parents.md#moving-the-children) by legacy renames, which do not follow a table's name in a `CHECK`.

**Fix.** If the legacy rename fails, the drop uses modern ones. They succeed only if no view or trigger refers to the dropped table, so they change none.

**Test.** `TestAnnouncedRebuildOfAParentWhoseCheckNamesItsTable`.
