# When a cluster starts to write format 2

A cluster upgrades node by node, and any node may replicate another's log or claim its tenants. So no node may write what one of them cannot read.

| Option | Verdict |
|-|-|
| A setting that the operator turns on | Rejected: a step to forget, or to take too early |
| One object for the cluster's format | Rejected: another mutable record to heal, and the previous release would not look at it |
| `max_format` in each stored node record | Not enough. The previous release keeps fields that it does not know, so a node that was rolled back still claims format 2. |
| The same, with the running process's probe taking precedence | Chosen |

A node that opens the gate first raises its own record to version 2. The previous release refuses to rewrite such a record, so it cannot start on that node's data. The raised record also lets every other node open without asking all of them. During an upgrade each node polls only the one that it waits for.

`make test-upgrade` upgrades three nodes under load, rolls one back on the way, and moves, forks, rewinds and verifies every tenant at each step.

Left: a draining node of the previous release counts as stopped if it misses one probe. It is then refused until it is upgraded.
