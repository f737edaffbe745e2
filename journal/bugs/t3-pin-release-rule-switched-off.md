# t3. The simulation did not check the release of pins after a large clock step

**Found by.** A review of the tests.

**Symptom.** `shared_object_leaked` was skipped after a shared step of an hour or more, once seeds had failed it. Damage to any tenant's object also excused a fork that stayed down.

**Cause.** The rule had been relaxed instead of the late release being fixed, and the excuse did not ask whose object was damaged.

**Fix.** The rule applies after every clock step again, with its former deadline. Only damage to the tenant's own or an ancestor's objects excuses a lost database. The simulation also rolls back manifests and names, holds lasting faults, and checks the order of each node's safeguards. `make test` now runs its 200 seeds with exact replay, so they give one result for each commit; without that, a rare schedule failed a run that could not be repeated. Cost: `make test` also builds the overlay.

**Test.** `make test-seeds`, and the tests of the packages `judge`, `lastcopy` and `invariant`.
