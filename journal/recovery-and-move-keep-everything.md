# A recovery keeps what it cannot reach

`cluster recover` continues a tenant from its last state that restores. If an unusable object ends that walk, the commits behind it must survive, and return with the object. The only new stored field is in the branch, which no process rewrites, so it needs no format gate.

- The gap's `Key` is that object, and its `Distance` leaves the known txids as its unrecovered range, as after an accepted loss.
- The former manifest becomes a branch, so no collector takes its objects.
- The readable uncompacted commits become segments of that branch, which also locates the unreadable ones. Mirrors, moves and purges therefore treat them as any other object of the tenant. The gap's `FormerStreams` identifies the branch, and the owner's verification fills the gap from it.
- Pins and marks in that range stay, so a fork of such a point is `damaged` until the gap is filled.

## Rejected

| Option | Why |
|-|-|
| Keep the later segments in the manifest, with damage marks | The loss would cover the continued txids until their first snapshot, and pieces are not segments. |
| Only the branch | Marks and forks need the txids in the tenant's own history. |
| Locate the commits in a mirror index of the recovery's stream | Neither a mirror nor a move copies `mirror-streams/`, and its shared objects block the purge of every tenant. |
| Fill the gap from any branch | That of a rollback gives the same txids another meaning. |
| Let `--force` accept a loss | A tenant that has taken writes on an early state cannot be merged with the commits that return. |
| Plan before the mirror is fenced, so that a stop changes nothing | Every object would be read twice. The dry run serves that purpose, and `store repair` accepts a stopped recovery. |
| Read all history of a mirror | The outage would grow with the retention. The mirror checks each upload, and scrubs. |

## Limits

A pack of a copy returns only if the copy's index or another pack had located it. If both copies of a mirror's index were unusable, its commits return only through `restore --branch`. In that case all of `mirror-streams/` stays, and otherwise only its unusable objects. A later move or mirror copies neither, and they block the purge of each tenant whose data they hold until they expire.
