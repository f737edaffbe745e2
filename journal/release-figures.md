# Figures of 0.3, 0.4 and the release after it

[Performance](../docs/operate/performance.md) has the current figures and the method. This entry keeps the conditions of each run, and the comparisons between releases.

A cell is the range of three runs unless it says otherwise, and a bold one misses its target in at least one. The nodes, the emulator and the load generator shared one 32-core AMD EPYC virtual machine. Nothing was measured on a cloud store. Every sampled restore and query was exact.

## After 0.4

The code after 0.4 ran alternately with 0.4, both under its load generator:

| `bilberry bench …` | Target | Now | 0.4 |
|-|-|-|-|
| `one-server --size-scale 0.1 --duration 20s`: lag, s | 0.5 | **0.40–0.53** | 0.47–0.56 |
| Busy commit p99; p99.9, ms | 9; 20 | **9.4–10.7; 12–42** | 9.1–9.7; 12–14 |
| CPU, cores; backup CPU, µs a transaction | 200 µs | 1.5–1.6; **281–317** | 2.0–2.3; 482–547 |
| Store writes; reads a second | | 6.7–7.5; 2.8–3.4 | 6.0–6.1; 10–12 |
| Cost per million commits, $ | 0.022 | **0.024–0.027** | 0.027–0.028 |
| `clients --size-scale 0.02 --store-profile none`, owner on 2 cores: saturated txn/s | 1.5x | **4,577–10,463** | 4,014–7,554 |
| The same, forwarded | 1.5x | **6,075–11,441** | 4,743–8,945 |
| A read-heavy request on all nodes, µs | 90 | **136–236** | 241–275 |
| `throughput`, likewise: txn/s at twice a sustained 7,000 (two runs) | 85% | 6,175–9,615 | 2,125–3,853 |
| `fork --tenants 60`: to the first write, p50; p99, s | 0.35; 0.7 | **0.33–0.36**; 0.54–0.58 | 1.05–1.07; 1.4–1.6 |
| `churn --clients 6`: creation p50, s | 0.3 | **0.31–0.32** | 0.74–0.81 |
| `point-in-time --size 600MB --transactions 2000`: rewind of 200 commits, reply; write pause, s | 1.5; 0.5 | 1.0–1.2; 0.33–0.37 | 2.1–2.3; 0.8–0.9 |
| The same with a standby | 1.2; 0.5 | 0.7–0.8; 0.28–0.39 | 2.2–2.4; 0.8–1.1 |
| Rewind of every row, without a standby | 1.5; 0.5 | **1.6–2.0; 1.0–1.4** | 3.1–3.6; 1.1–1.2 |
| Import of 525 MB with one index into `bilberry dev`, MB/s | 300 | **177–188** | 83–109 |

The host was contended during the slowest `clients` run of each release. In the third `throughput` run it was too, and this release sustained only 1,000 txn/s, against 4,000. Resets, rewinds of a fork that depends on its source, and rewinds of under an eighth of the pages take time in proportion to the change.

With `point-in-time --size 1GB --transactions 100000`, 32 clients commit 724 to 741 txn/s on a cold shared fork. A cold scan reads **420 to 513** MB/s at a past point and **255 to 283** on a fork, against a target of 600. In a simulation of its whole retention, the requests of a small deleted tenant cost $0.0004 (one run).

On 400 node processes, 200 clients that called random nodes for 20 s created **245 to 253** tenants a second, without an error, and none on 0.4. That run preceded the creation in two rounds.

400 nodes on 200 virtual machines, entered at random nodes, acknowledged **92 to 98.5%** of 500,000 txn/s, with a median lag of 0.4 to 0.8 s and a p99 of **7 to 46 s**. Their network and hosts were overloaded, and **the cluster did not recover from the loss of a zone** at that load ([one run](where-the-time-goes.md)). Two causes are [fixed](lost-zone-at-peak.md), but that run was not repeated; 144 nodes at 27,000 txn/s owned a lost zone's tenants after 11 s. `dense-loss` owns 2,500 tenants after **18 s**, against a target of 15 s, and after 11 s if the store has split the cluster's prefix.

With 2,500 tenants a node, `dense --size-scale 0.05 --warm-up 70s --duration 40s` had a lag of **0.67 s** at 1,943 txn/s. The median node used 0.79 cores, 376 MB and 387 descriptors (one run, on a busy machine). Almost idle, it used 0.05 to 0.06 cores. In simulated time, the requests of a tenant with a commit every 10 s cost $0.038 a month, [if its node logs little](small-tails.md).

### With the commit log, limits, usage and the audit log

`2eb2f1dd` ran alternately with 0.4, with the three scenarios side by side on 32 cores. It also records rewritten rows. All 1,284 sampled restores were exact. Only the third pair had a quiet host.

| | `2eb2f1dd` | 0.4 |
|-|-|-|
| CPU time taken by the host, % | 30, 5, 0.1 | 16, 48, 0.1 |
| `fork --tenants 60`: p50, s | 0.342, 0.348, 0.321 | 1.07, 1.05, 1.07 |
| Its p99, s | 0.64, 0.59, 0.54 | 1.32, 1.44, 1.39 |
| `churn --clients 6 --duration 20s`: creation p50, s | 0.316, 0.322, 0.302 | 0.749, 0.793, 0.777 |
| `one-server --size-scale 0.1 --duration 20s`: lag, s | 0.459, 0.478, 0.460 | 0.528, 0.564, 0.509 |
| Busy commit p99, ms | 22, 12.7, 9.9 | 18, 124, 9.4 |
| Its p99.9, ms | 41, 37, 13 | 41, 211, 12 |
| Backup CPU, µs a transaction | 389, 305, 309 | 641, 658, 521 |
| SQL CPU, likewise | 408, 350, 324 | 400, 464, 330 |
| Retained bytes, likewise | 330, 330, 331 | 331, 330, 330 |
| Cost per million commits, $ | 0.0276, 0.0250, 0.0267 | 0.0295, 0.0294, 0.0274 |

## The agent

`bilberry bench agent --size-scale 0.1 --duration 20s --warm-up 3s --litestream PATH`, on an otherwise idle machine: 50 files and 2,500 txn/s, of which the busy file has 100 MB and 2,000. Litestream is 0.5.22 with its defaults, in two runs that end before its deletions and later compactions.

| Measure | Target | Agent | No backup | Litestream |
|-|-|-|-|-|
| Lag, s | 2 | 0.57–0.86 | | 2.7–3.2 |
| A busy transaction's p99, ms | 0.5 more | 0.51–0.57 | 0.31–0.33 | 1.13–1.15 |
| The same from its scheduled time, which includes the wait behind a checkpoint | 0.5 more | **15.5–17.9** | 12.5–13.2 | 490–1,480 |
| CPU beside the application, µs a transaction | 0.7 of Litestream's | **171–195** | | 167–170 |
| CPU of the three nodes, likewise | | 395–447 | | |
| Peak WAL, MB | 16 | 4.3–4.7 | 4.1–4.2 | 35–37 |
| Store writes; reads a second | | 18–19; 6–13 | | 49–50; 0 |
| Uploaded bytes a transaction | | 733–780 | | 3,790–4,000 |

With `agent-idle --warm-up 20s --duration 30s`, 2,500 idle files cost the agent 1.1 to 1.2% of a core (target 2%) and 235 MB, and the nodes 0.15 to 0.17 cores in all (two runs). `make measure-cutover CUTOVER_MB=10000` paused writes for 0.42 s (target 1 s), after a copy of 100 s and checks of 21 s (one run, without a standby).

The sections below, apart from that on the mirror, were measured with 0.3, and have the cases that were not repeated. There, "Previous" is 0.2, run alternately.

## Giving data back

`bilberry bench point-in-time --size SIZE`, with about five samples a run. Times are medians. The 4 GB tenant had 1.3 million transactions after its snapshot, and the 60 GB one 20.3 million.

| Measure | Target | 10 MB | 4 GB | 60 GB | Previous: 10 MB; 4 GB |
|-|-|-|-|-|-|
| First indexed query at a past point, s | 0.8 | 0.14–0.15 | 0.54–0.68 | 0.51–0.68 | A full restore |
| Fork, to its first write, s | 1; 0.5 at 10 MB | **0.47–0.52** | **0.96–1.04** | **0.95–1.06** | 0.66–0.86; 5.6–9.2 |
| 500 expiring forks writable, s | 30 | 5.4–6.1 | 6.7–7.1 | 9.0 (one run) | 500 copies |
| Cold table scan of up to 800 MB, MB/s | | 40–55 | 188–202 | 194–197 | |

At 4 GB the slowest fork took 1.9 s. At 60 GB the slowest query took 0.84 s and the slowest fork 1.18 s, and each expiring fork uploaded 24 KB. Those runs kept the nodes' files on tmpfs, had standbys and rebalancing off, and shared the machine with other work. They checked queried rows. One full restore of txid 20,000,000 took 138 s on a busy machine.

## Losing a machine

`machine-loss` on separate 4-core virtual machines: 50 tenants, one with 10 GB and 2,000 txn/s. 99.7 to 99.9% of commits were acknowledged.

| Measure | Target | Silent partition | Power loss (two runs) |
|-|-|-|-|
| Every tenant writable, s | 5 | **4.7–5.5** | **5.1–5.9** |
| The busy tenant at its full rate, s | 10 | **9.1, 10.6, and once not within 45** | 6.1–9.6 |

On one machine, an idle 60 GB tenant without a standby was writable 4.4 s after its owner was killed, and hydrated after 140 s (one run). A rolling restart paused writes for at most **1.9–2.4 s**, against a target of 2 s. The loss of a failure domain was not measured.

## Mirror, recovery and move

Three nodes, on a machine that other work kept busy. The commands follow `go test ./test/mirror`; under `.ci/with-stores`, the last two go from MinIO to SeaweedFS.

| Command and measure | Target | Emulators, S3 profile | MinIO to SeaweedFS (one run) |
|-|-|-|-|
| `-run XXX -bench Following -benchtime 1x`, 150 tenants at 2 txn/s: worst tenant's loss, s | 30 | 18–26 | |
| GETs for each pack | 1 | **1.03** | |
| The mirror's share of the cluster's request dollars | 25% | **26–27%** | |
| Bytes read; written, for each byte that the cluster writes | | 0.81; 0.66 | |
| `-run XXX -bench 'Recovery$' -benchtime 1x`: 2,000 tenants of 100 kB writable after `cluster recover` starts, s | 60 | **38, 44 and 92** | 36 |
| `-run RunbookMoves -v -moved-tenants 2000`: write pause of a move, s | 60 | 29 (one run) | 25 |

## Taking data in

| Command and measure | Target | 0.3 | Previous |
|-|-|-|-|
| `one-server --size-scale 0.5 --duration 30s`: retained bytes a transaction | 370 | **383–386** | 493–498 |
| `clients --size-scale 0.1 --duration 6s`: one sequential client, txn/s (roofline 900) | 3x | 581–750 | 186 |
| The same on the busy tenant | 3x | 561–709 | 186–188 |
| `restore --size 1GB`: restore; snapshot, MB/s | No slower | 1,229–1,330; 593–624 | 1,193–1,372; 457–557 |
| Their peak memory, MB | The same | 209–211; 303–337 | 206–207; 311–329 |

These scenarios beside Litestream, and hour-long runs, were not measured with this release; the journal has release 0.1's figures for [one server](first-release-figures.md) and [400 nodes](first-release-fleet-figures.md).
