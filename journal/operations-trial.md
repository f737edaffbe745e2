# Operations trial

The console at scale, the alerts, the dashboard, the systemd unit and the arm64 binary had only stubs or static checks. Each was run as an operator would, on 4 cores of an AMD EPYC virtual machine. Only `make bench-console` is automated.

## Development ports

`--port 0` chose from 10000 to 32767, which collided on a kernel with the ephemeral range 16384 to 32767. Also, only a map inside one process kept a cluster from choosing the port of another cluster's killed node.

Ports now come from outside `ip_local_port_range`, and a cluster holds an abstract Unix socket named after each. Two options were not built. Lock files need a directory that all users share. A bound TCP socket excludes other clusters only without `SO_REUSEADDR`, and then `TIME_WAIT` blocks a reopened cluster.

## 20,000 tenants

[The last section](#response-times) has the method and figures. Creating the tenants took 78 to 106 s in three runs. Every fork and download equalled a live export taken at the chosen second. The tenants are nearly all empty and the history is minutes long, so this says nothing about a 60 GB fork or a 30-day timeline. The console has no paged list; paging was timed through the API.

The expected gap was the fleet page, which needed no change. The real one was shell completion: it listed every tenant until its 2 s timeout, and offered the first 1,000 names on profile `none` and nothing on `s3`. The listing now takes a prefix. A full `tenant list` still reads each name and manifest from the store.

The first run shared its cores with five other clusters, and is not comparable: the fleet page took up to 2.8 s, the support task 11 s and `tenant list` 70 s. In the second the support task took up to 3.2 s, and the test mistook the placeholder "Counting commits…" for the timeline.

## Alerts

Prometheus 2.42 scraped dev clusters every 15 s, with the shipped thresholds and `for` durations. All 12 alerts fired and cleared. Times count from the fault and from its removal.

| Condition | Alert | Fired after | Cleared within |
|-|-|-|-|
| Every store request gets 503 | StoreUnavailable | 100 s | 75 s |
| The same for 17 min, with 250 kB/s of writes a node | BackupStalled | 2.5 min | 35 s |
| | FleetLagHigh | 5 min | 35 s |
| With `max_log_bytes=64MiB` | LogSpaceLow | 4.5 min | 50 s |
| With `verify_interval=30s` | VerificationOverdue | 16 min | 35 s |
| Snapshot uploads refused | SnapshotStalled | 65 min | 20 s |
| A flipped byte in a snapshot, then `verify` | VerificationFailed | 25 s | 1 h after firing |
| The same, with snapshot uploads refused | TenantUnprotected | 5.5 min | 35 s |
| One of three nodes killed | NodeDown, ReplicaMissing | 2.5 min | 25 s |
| A node restarted without the store | NodeNotReady | 5.5 min | 20 s |
| `max_log_bytes` or `min_free_disk_bytes` above the free space | DiskSpaceLow | 10 min | 20 s |

The runbook's `doctor`, `node list`, `node accept-loss`, `verify`, `tenant list`, `status`, `export` and `move`, `/healthz` and the goroutine profile were run on those clusters.

| Defect | Change |
|-|-|
| A node that refused every write because of `min_free_disk_bytes` raised no alert. | DiskSpaceLow subtracts a new gauge of that setting. |
| A starting node reports zeros, so DiskSpaceLow and ReplicaMissing fired for it. | Both require `bilberry_ready`. |
| With only snapshot uploads refused, StoreUnavailable fired six times in 19 minutes. | It averages 2 minutes, and fired once in a 10-minute repeat. In a full outage it fires 15 s later and clears a minute later. |
| `commits_total` counted published transactions: 184 during the outage, at txid 1,183. | Renamed to `published_transactions_total`. |
| The damage log had only the tenant's id, which no command accepts. | It has the name. |
| The runbook expected refused snapshot uploads in `job_failures_total`, which stayed 0, and omitted the profile's token. | Text corrected. |

During the outage `/readyz` answered 200 after 1.5 s, because it waited for the store check, while SQL took 3 ms. A probe with a 1 s timeout would have failed on every node at once. The store check now times out after 0.7 s.

## Dashboard

Grafana was not available, so import, layout and variable interpolation are untested. The 27 queries of the 18 panels were evaluated as range queries in Prometheus, with `$instance` as `.*` and `$__rate_interval` as `1m`. All returned data. SQL duration has no value for a selection of nodes that receive only forwarded requests.

## systemd

The amd64 archive was installed by the documented steps in a Debian 12 `systemd-nspawn` container with a private network. It held the emulator on profile `s3`, the shipped unit, and two copies of it with other paths, all with TLS.

| Step | Result |
|-|-|
| Start | Ready in 1.6 s, as `bilberry`, without capabilities, on a read-only root. A 50 MB `VACUUM` worked there. |
| SIGKILL, three times | Ready in 2.8 s, with the same owner, generation and bytes |
| `systemctl stop` with an unpublished commit, three times | 1.3 to 1.4 s, exit code 0, and a restore from the store equalled the last export. Pack uploads were refused until 1 s into the stop, and both replicas were paused, so only the stopping node could publish. |
| `systemctl stop` during a store outage | Failed after 15 s and said that the tail is unpublished; the commit was there after the next start. The exit code was a misleading 130, since corrected. |

`systemctl enable --now` succeeds with an invalid configuration, so the installation steps now include `doctor` and `/readyz`. The unit still restarts in that case: it then recovers once the file is corrected. The host's limit of 20,000 descriptors left `LimitNOFILE=65536` untested.

## arm64

Under qemu-user 7.2, all 48 published states of the compatibility backup restored to the same bytes as on amd64 and to the recorded SHA-256. An arm64 node with two amd64 replicas took 30 inserts, updates, deletes and `VACUUM`s, with a SIGKILL after the 15th. Each txid restored on both architectures to the bytes of its live export. Emulation on x86 does not exercise Arm's weaker memory ordering.

## Found by accident

- `make dist` evaluated the version for each archive, so an edit during the build gave them different names.
- `make test-install` hung once in the demo, and then passed. The first guess was a race at shutdown. In fact the demo inherited `BILBERRY_DEV_DIR` and created its tenant in a cluster whose snapshot uploads were refused. It now unsets the variable; 234 runs, 16 at a time, passed.

## Response times

`make bench-console` creates 20,000 tenants on 8 local nodes. Six hold 30 MB and take up to 50 txn/s each; the others are empty. The nodes, the emulator and Chromium shared 4 cores of an AMD EPYC virtual machine. Each cell is the range of three runs, in seconds.

| Step | Store profile `none` | Profile `s3` |
|-|-|-|
| Fleet page, from reload to painted data | 0.23 to 0.28 | 0.24 to 0.27 |
| Type a name and see its match | 0.25 to 0.31 | 0.45 to 0.52 |
| Tenant page, from reload to the timeline of a few minutes' commits | 0.36 to 0.44 | 0.62 to 0.74 |
| Search, type a second, fork, copy the receipt, download 30 MB | 1.6 to 1.9 | 2.2 to 2.4 |
| `GET /v1/tenants`, a page of 100 | 0.07 | 0.29 to 0.30 |
| `/metrics` of one node, under 300 series | 0.007 to 0.011 | 0.005 to 0.033 |
| `bilberry node list` | 0.04 to 0.05 | 0.06 to 0.13 |
| Shell completion of a prefix with 10 matches | 0.03 | 0.16 to 0.20 |
| `bilberry tenant list`, which reads every manifest | 12 to 13 | 33 to 34 |
