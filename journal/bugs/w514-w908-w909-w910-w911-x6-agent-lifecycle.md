# w514, w908, w909, w910, w911, x6. A recovered cutover, a replaced directory and wrong messages

**Found by:** an independent tester.

**Symptom:** After a recovery to before a cutover, the running agent ignored the file. It exited when its directory was replaced, and was silent if no file matched. `tenant delete` printed an undo command that is refused, and `restore --force` did not name the agent. The console called a silent source protected, and blamed the agent for a removed file.

**Cause:** Nothing watched a tenant after its cutover, and the directory was resolved once.

**Fix:** Heartbeats include cut-over files, and an owner that follows the file again wakes it. Each listing watches the path anew, and reports an empty result. The agent reports a removal, which the current owner remembers. The messages name cause and remedy.

**Cost:** A cut-over file stays in the heartbeat until it is removed. `tenant delete` reads the status first.

**Test:** `TestAgentFollowsAReplacedDirectory`, `TestCommandsExplainWhatAFollowedTenantCannotDo` and `TestAgentResumesAFileWhoseCutoverTheClusterHasLost` in `test/agent`.
