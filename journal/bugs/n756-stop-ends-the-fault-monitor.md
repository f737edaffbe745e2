# n756. SIGTERM keeps the tenants of a hung disk from failing over

**Found by:** an independent tester.

**Symptom:** The owner's disk hung during an export, and the node got SIGTERM. No write succeeded for over 60 s (P6, O7, O8).

**Cause:** The signal ended the fault monitor. Since [e125](e125-sigterm-interrupts-requests.md), a stop keeps its heartbeats while it waits up to five minutes for transfers.

**Fix:** The monitor runs until the node has stopped.

**Test:** `TestStoppingNodeWhoseDiskHangsLosesItsTenants` in `test/lifecycle`.
