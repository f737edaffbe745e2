# s60. A restarted rehearsal confirms its copy to the original nodes

**Found by:** a developer, from an untried lead.

**Symptom:** Original nodes that were pointed at a copy with a running rehearsal did not refuse it (O13).

**Cause:** After a restart, a node that began on an empty disk had a binding, and so reported the store as confirmed.

**Fix:** A confirmation counts only from a node that knows one of the asker's former location ids. A node also waits while an unknown node that began on an empty disk owns tenants. The cost: a node that missed a move needs an empty disk if every disk of its time has since been replaced. A rehearsal that has taken no tenant cannot be told from added nodes.

**Test:** `TestNodeDoesNotJoinARestartedRehearsalUnderOtherNodeIDs` in `internal/server/node`.
