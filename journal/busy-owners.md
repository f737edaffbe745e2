# Telling a busy owner from a failed one

## Problem

`bilberry check` with the flags of `check-long` on 2 cores fenced a node 72 s after the last fault. Long statements were not the cause: five nodes, the emulator, the checker and its restore processes share the cores, and each node got 11 to 16% of one. No scheduler inside the process helps then.

To find such a fence, take each `fencing a silent owner` or `log sealed` line that names another node's stream, and look in `history.jsonl` for a process or network fault on that node, a link or the whole cluster, that was active then or ended within 5 s. A fence without one hit a node that was only busy. The test is lenient while faults are dense.

## Evidence

An instrumented build logged the gaps between heartbeats, which are sent every tick of 35 ms. In 80 s one member saw these from one owner:

| Gap in ticks | 3 to 4 | 5 to 9 | 10 to 19 | 20, the timeout, or more (restarts included) |
|-|-|-|-|-|
| Count | 132 | 57 | 22 | 4 |

So a starved node gives much warning before it misses the timeout. A failed one gives none.

## Options

| Option | Verdict |
|-|-|
| A longer `suspect_timeout` | Slows every failover |
| Trust the kernel's TCP acknowledgements | A stopped process and a proxy acknowledge too |
| The owner reports its load | Changes the wire format, and misses a starved path |
| **Extend the timeout after repeated late heartbeats; cancel that on a refused connection or a restart** | Only a busy machine that disappears is failed over later, by up to 5 timeouts |

Timeouts affect only liveness in this protocol, so the change cannot lose a commit.

## Results

The machine was shared and had a load average of 100 to 400.

| Cores | Build | Seed | Fences without a fault | `liveness` |
|-|-|-|-|-|
| 2 | Before | 1, twice | 1; 0 | Failed |
| 2 | After | 1, twice | 0; 0 | Failed |
| 2 | After | 4, stopped after 200 s | 0 | |
| 4 | Before | 2 | Not counted | Passed |
| 4 | After | 3, with another test on one of the cores | 0 of 29 | **Failed** |
| 4 | After | 3 | 0 of 30 | Passed, but `coverage` failed with 76 of 77 faults |

One false fence in two runs is a weak baseline; the unit tests are the firmer evidence. The first run had a second candidate, 5.1 s after its node's connections were reset.

The failures are those of `verify`. On 4 cores the busiest tenant's took over 15 s for a minute, while moves restarted it. Goroutine samples showed verifications waiting for the store, and about 45% of the attributed store requests belonging to audits, which ran back to back once they outlasted their period of 1 s. Audits now start at least five times their duration apart. A run of seed 3 with that change was stopped after 5 min without a verdict, so its gain is not shown.

## An owner that keeps stalling

Every late heartbeat renewed the grace, so an owner that ran for 0.1 s in every 7 s was never fenced. Silence beyond the timeout now uses the grace up, and a quarter of the time within the timeout gives it back. In one run on real processes, that owner was replaced, and 17 of 17 writes from 35 s on finished within 2 s. We did not repeat the starvation measurements above.

## Rules in detail

So a member adds `T/2` to its timeout for each heartbeat that follows `0.15T` of silence, except the first, up to a total of `6T`. The addition decays by `T` in every `8T`. Silence beyond `T` uses up the addition, which returns at a quarter of the time that the owner keeps within `T`. So an owner that keeps stalling is fenced. A refused connection or a restarted owner cancels it, so a busy process that dies is still fenced after `T`. A busy machine that loses power or its network takes up to `6T`.

The member logs `fencing a silent owner`, with the `silence` and the `grace` that it had added.
