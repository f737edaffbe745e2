# s181. A read-only token could delay a stop without limit

**Found by:** a review of the code.

**Symptom:** A stop waited for as long as a script of a read-only token computed. The service manager would then kill the node before it published its log (O8, P12).

**Cause:** The fix of [n1654](n1654-stop-interrupts-long-requests.md) waits for every call that advances, but the client chooses the length of a script and the pace of a body.

**Fix:** After 30 minutes, half of the systemd unit's timeout, a stop no longer waits for SQL, imports, exports and downloads of tenant tokens. Calls of the admin token, and calls that the database's size bounds, keep their time. The former 5 minutes would again interrupt ordinary exports.

Cost: such a call fails if it needs more than 30 minutes after the signal. Its progress still extends the wait for a stalled call of the other kinds.

**Test:** `TestTenantTokenCannotDelayAStopWithoutLimit` in `internal/server/api`.
