# e215. doctor passes a store that the node refuses

**Found by:** an independent tester.

**Symptom:** With a mistyped `store_url`, `doctor --config` passed, and the node then exited with `data_dir does not belong to this store`.

**Cause:** doctor checked the store and the disk separately, and never compared them.

**Fix:** Its `data_dir` check runs the node's own `checkStore`, and compares the node id. It neither locks nor changes the directory. What a starting node learns only from its peers is still not checked.

**Test:** `TestDoctorRefusesAStoreThatTheDataDirectoryDoesNotBelongTo` in `test/cli`.
