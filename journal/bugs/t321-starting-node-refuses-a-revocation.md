# t321. A starting node refuses a revocation as if an upgrade were unfinished

**Found by:** a record of clients' requests while nodes restarted.

**Symptom:** Issuing or revoking a staff or agent token gave `conflict`, "only once every node is upgraded", in an upgraded cluster. A client does not repeat that code, so the token stayed valid.

**Cause:** The check asked the tenant manager, which a node lacks between joining and serving, and took its absence for a closed format gate.

**Fix:** It reads the gate, as the audit log, the reports and the purge do.

**Test:** `TestRestartingNodeRevokesAStaffTokenOrAsksForARetry` in `test/lifecycle`.
