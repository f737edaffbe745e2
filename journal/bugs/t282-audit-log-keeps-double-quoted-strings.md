# t282. The audit log keeps double-quoted strings, and hides a purge by id

**Found by:** an independent tester.

**Symptom:** The value of `INSERT INTO people VALUES ("Ada")` outlasted the purge in the audit log. `audit --tenant NAME` omitted a purge of `id:ID`.

**Cause:** Redaction took every text in double quotes for a name. Only an owner resolved an id for the record, and a purge runs on any node.

**Fix:** If the tenant accepts such strings, the text stays only where the grammar requires a name. That also hides most quoted column names; telling them apart would need the schema before each statement has run. A purge records the name of its manifest.

**Test:** `TestAuditLogHasAPurgeByIDUnderItsNameAndNoDoubleQuotedString`.
