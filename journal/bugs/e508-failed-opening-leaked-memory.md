# e508. A failed opening of a connection leaked its reservation

**Found by.** An independent tester.

**Symptom.** 200 queries of a schema above `sql_memory_limit` left 125 MiB reserved.

**Cause.** The reservation was released after an error, but SQLite reports exhausted memory by a panic.

**Fix.** The connection owns the reservation from its creation, and closing it releases that. No cost.

**Test.** `TestFailedOpeningReleasesItsMemory`.
