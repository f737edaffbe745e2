# An upgrade floor at format 4

## Problem

Every writer asked a gate whether formats 2, 3 and 4 were allowed, and kept a second behaviour for each "no": 51 checks in 13 packages. Six known issues (n1504, n1659, n1871, s50, s70, e401) came from running beside, or after, earlier releases. Three of them could not be fixed, because the faulty step ran in the old program.

## Options

| Option | Result |
|-|-|
| Keep rolling upgrades from every release | Keeps n1504, n1659 and s70 for ever. |
| A command `cluster upgrade` that requires sealed streams | Rejected: a killed cluster has no sealed stream, and would need its old program once more. |
| A new node waits until every registered node answers on the new release | Needs no guess. Rejected: 0.1 and 0.2 have no `node remove`, so one dead machine would block the upgrade, and removal needs a node that has joined. |
| **A new node waits while an old one answers, and raises the records of the silent ones** | Chosen. |

## Design

`enforceFormatFloor` runs after the node's registration and before it touches its data directory. It probes, raises the silent nodes' records to version 4, and probes again. Raising first would strand a cluster whose operator tried one node by mistake. Without the second probe, an old node could start between the first and the write. Registering first tells a new node that waits from an old one, so that nodes which start together do not wait for each other. Release 0.1 has no handshake, so the check also asks for its probe route.

A paused old process counts as stopped. If it resumes, upgraded nodes give it no tenant and no log, it cannot register again, and `/healthz` names it unless it is of 0.1. Two that resume together [keep serving their own tenants](upgrade-trial.md). The manual tells the operator to check that each process has exited.

Cost: one listing and one read of each node's record in a start, only until the cluster writes format 5. Nothing on a commit.

Releases up to 0.4 know no minimum format, so they need one last alias prefix, `~`. From format 5, a node obeys `min_format` in the cluster record.

## The migration

The study proposed to rewrite all manifests before format 5 opens. That would let one tenant with a damaged manifest keep the format closed for the whole cluster, and no feature of format 5 depends on a witness. Instead, a load rewrites a manifest that has no witness before its tenant serves, and the bound is stored before the witness. So this release acknowledges nothing for a tenant that lacks either. It costs one swap and one bound, once for each tenant. The owner copies time records as before. What remains of s50 is [assumption A5](assumption-a5.md).

For n1871 and e401 the information is gone. The listing says `name_unconfirmed`, and the manual describes such a fork as an ordinary tenant.

## Measurements

`make test-upgrade` took 64 s, with the builds of four releases: one rolling upgrade with two rollbacks, eight upgrades after SIGTERM or SIGKILL under load, and three refusals. No acknowledged row was missing. With three more upgrades that lack one machine, it took 108 s at a load average of 45.

The floor removed 345 lines of source and added 272, of which the new refusal has about 140. Tests lost 265 lines and gained 159, before the new upgrade tests. These counts omit the checks in the log and the SQL routes.

## Rules in detail

Every stored format has a magic number, a version and checksums. Blocks with columns and manifests with layers have version 2. A manifest or stream index that release 0.1 must not rewrite has version 129. In every release but the first, which calls it corrupt, an intact object of an unknown version gives the error `internal` ("written by another release"); it is not damage and is not repaired. Later releases must open this data, unchanged or through tested migrations; `test/compatibility` holds a stored backup and data directories for that purpose. `bilberry inspect KEY` validates and describes any stored object.

A node raises its record's version to a format before it first writes that, and raises those of stopped nodes to 4. An earlier release cannot start under such an id, and is refused under a new one, except for 0.1. If it runs already, upgraded nodes give it no tenant and no log, and `/healthz` names it from 0.2 on. One that was drained and stopped during the upgrade can still place a tenant on itself for a client that calls it directly. From format 5, a node refuses a cluster record whose `min_format` it does not read.
