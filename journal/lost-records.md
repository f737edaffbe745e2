# Checking data when records are stale, unreadable or lost

Verification trusted the mutable records more than the data that they describe. Three faults showed it.

**A former owner reported damage.** It compacted from its cached manifest, whose segments its successor had collected (simulation seed 16547). Fixing only `compact` would have left `verify`, the list of generations, a fork's parent link and the background jobs. All now reload the manifest before they report damage. That costs one read, and only after damage.

**An unreadable name stopped every check.** An archive rule takes a name's objects and the first snapshot together, since they are equally old. The check of the name failed first, so the snapshot was never examined. A record's error now ends a check only if the ownership has ended. Failing the job afterwards was rejected: its retry would read all data again every 30 s. The owner also binds the name again if its manifest records a finished binding.

**An emptied bucket passed for a backup** for up to an hour, because the stream writer silently recreated its index. Losing both copies of an index or manifest now suspends the tenants' positions.

| Way to end the suspension | Verdict |
|-|-|
| A scrub of each tenant | Hours without publication if only the index was lost |
| An audit, and a read of each tail | Up to 1,200 pack reads a tenant |
| An audit, and compacting each tail from the log | Chosen: one upload, and a scrub only where damage shows |

These were reasoned, not measured. The suspension is a counter, because a check that began before the loss must not end it. Our first version missed nodes without tenants: they write no packs, so they never noticed that their own record was gone. Every node now reads its index once a minute.

## An emptied bucket in detail

A busy node notices within 5 s, and an idle one within a minute, or at an earlier health check. Its tenants show as unprotected, `sync` waits, and `/healthz` names the problem. The node then writes its records and a snapshot of each tenant again. Earlier points are listed as lost. Only a mirror has the dormant tenants. A deletion may reach a tenant later, so the node keeps auditing them: every 5 s at first, and then at an eighth of the time since it last found damage. For 10 minutes, creations and unknown or deleted names give `unavailable` while a node that may have such a tenant does not answer. A node that was paused during the deletion rebuilds once all others have answered. Run `bilberry node remove` for one that is gone for good. It may have taken the paused node's tenants, so they continue after a gap in their txids, without its commits and revocations. One that was moving to it stays down with its files.
