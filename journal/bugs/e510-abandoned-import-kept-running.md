# e510. An abandoned import kept its core and memory

**Found by.** An independent tester.

**Symptom.** A dump with one quadratic `LIKE` still ran ten seconds after its client had gone, and held memory that other imports waited for.

**Cause.** The importer only set SQLite's interrupt flag, which no running instruction reads.

**Fix.** Its connection runs under the engine's watchdog, which revokes the heap one second after the import's context ends. No cost. An asynchronous import survives its client by design, so it still runs to its end.

**Test.** `TestCancelledImportEndsWithinALongInstruction`.
