# s61. A node does not record a peer that it has not probed

**Found by:** a developer, from an untried lead.

**Symptom:** The first node of a young cluster started on a copy at its unchanged URL, while its peer worked on the original (O13).

**Cause:** The store binding listed only the nodes that had answered this node's probes.

**Fix:** It also lists those whose probes this node has answered. No cost.

**Test:** `TestNodeRecordsAPeerThatItHasNotProbed` in `internal/server/node`.
