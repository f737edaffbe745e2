# Which agent feeds a tenant

A registration that is not the current session waits at the owner until that session has been silent for 10 s. A call of that session meanwhile refuses another agent id. The same id is refused only by a heartbeat that was sent after the registration, as its watermark or an earlier heartbeat shows, because a killed process can leave a late call. The load of the tenant counts as a call for up to 10 minutes of silence, so that a waiting agent does not win a failover.

| The refused agent has | It gets | And then |
|-|-|-|
| Another agent id | `conflict` | Repeats, because it may be the successor in a rolling deployment |
| The same id, so a copy of the spool | `source_fenced` | Stops asking, or it would take the tenant during any restart of the original |

A clone with the same host name and path has another boot id or another inode of the spool's lock file, and then asks for a new epoch, as after any reboot. A clone of a running machine's memory looks like a restart. It shows at the first commit of either side, which the other's spool lacks, and that one then asks for a new epoch.

## Rejected

- **Refusing at once if the last call is recent.** A lost spool or a planned move would get an error that waiting cures, and `import --follow` would exit.
- **Refusing another host name to an agent token that has the spool.** A container with a persistent spool gets a new name at each start, and its backup would end with the upgrade of the nodes. A clone whose original is stopped cannot be told from it, and takes the tenant.
- **A new epoch for each process.** A restart would write one manifest for each file, and deliver nothing during an outage of the store.
- **Giving the tenant back to a fenced agent.** A former server that returns would replace the backup with its old file.
