# w903, w904, y5. Two agents for one tenant

**Found by:** an independent tester.

**Symptom:** An agent with a cloned spool alternated with the original, each replacing the backup. A second agent that ran for seconds fenced the first for good. A path could put control characters into `tenant status`.

**Cause:** A continued session compared neither host nor path, and a new one did not ask whether the current agent runs.

**Fix:** [A registration waits for silence](../agent-registration.md). Control characters are refused.

**Cost:** A takeover, a changed host name or a diverged spool waits up to 10 s and writes the manifest. An agent that was refused asks again within about 30 s.

**Test:** `TestLiveAgentKeepsItsTenant` in `test/lifecycle`; `TestAgentWithACopiedSpoolIsFenced` and `TestSecondAgentIsFenced` in `test/agent`.

**Open:** A clone still takes the tenant while the original agent is stopped, because a container with a new host name looks the same. `TestAgentTokenOnAClonedServerDoesNotTakeTheTenantOfAStoppedAgent` is expected to fail.
