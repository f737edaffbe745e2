# v64, v65. Tests with real timeouts fail on a saturated machine

**Symptom:** The fault campaign, and tests of the CLI, the console and the race stage, timed out beside other packages.

**Cause:** `make test` ran as many packages as there are cores, each with parallel tests and whole clusters of processes.

**Fix:** At most four packages run at once, and two of those that start processes. The campaign runs alone. The scenarios, whose time is simulated, run at the lowest priority. No test's limit or workload changed.

**Cost:** `make test` takes about 25 minutes on 8 cores.
