# t212. A fork of a followed tenant has a corrupt index

**Found by:** review, and reproduced by an independent tester.

**Symptom:** An application had replaced `NOCASE` with a Unicode collation. A fork of its tenant was writable, missed rows in lookups, and failed `PRAGMA integrity_check`. A cutover refused the same file.

**Cause:** A fork checked the content only of databases with partial indexes or indexes on expressions.

**Fix:** An index with any collation but `BINARY` also causes the check.

**Cost:** Such a fork reads the whole database.

**Test:** `TestForkRefusesAnIndexOfAReplacedCollation` in `test/agent`.
