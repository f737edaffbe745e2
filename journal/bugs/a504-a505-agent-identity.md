# a504, a505. The wrong agent is fenced

**Found by:** an independent tester.

**Symptom:** An agent that restarted under a new host name was fenced for good by a late upload of its former process (a504). A clone with the same host name and paths took the tenant from the running original (a505).

**Cause:** Any call counted as proof of a running agent. Nothing distinguished such a clone from a restart, so both shared one session.

**Fix:** A late call only restarts the silence, and the final refusal [needs a heartbeat that was sent after the registration](../agent-registration.md). `tenant.json` stores the boot id and the inode of the spool's lock file. If they have changed, the agent asks for a new epoch, which waits for silence. No call has a new field.

**Cost:** After a reboot or a move of the spool, each file writes its manifest and waits up to 10 s before its first delivery. Capture does not wait.

**Open:** A clone of a running machine's memory, and one of a spool that no agent of this release has used, still share the session.

**Tests:** `follow_late_call_test.go` in `test/lifecycle`, and `clone_test.go` in `test/agent`.
