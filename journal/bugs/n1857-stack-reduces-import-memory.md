# n1857. The stack reduced the memory of an import

**Found by:** an independent tester.

**Symptom:** With `sql_memory_limit: 8MiB`, a file with a checked row of 1.83 MB was refused. It had imported before [n1651](n1651-multi-row-insert-overflows-stack.md) (O5).

**Cause:** That fix put 640 KiB of stack into every heap, but raised only the limit of a tenant's connections.

**Fix:** The importer's limit includes the stack too. Cost: an import may use 640 KiB more.

**Test:** `TestStackDoesNotCountAgainstTheMemoryLimit` in `internal/sqlite/importer`.
