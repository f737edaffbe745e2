# What the safety work cost

Reading a copy before destroying another, proving record copies and reserving resources all add work. We compared a0e669e with a3c0a4a on three 8-core virtual machines. Each machine ran both builds, in alternating order between machines, with `bilberry bench one-server` and `bilberry bench fork`.

| Measure | Machine 1 | Machine 2 | Machine 3 |
|-|-|-|-|
| Lag, s | 0.474, 0.586 | 0.473, 0.468 | 0.433, 0.525 |
| Busy commit p99, ms | 8.9, 9.5 | 13.0, 12.5 | 10.0, 9.9 |
| Busy commit p99.9, ms | 35, 28 | 18, 18 | 15, 22 |
| Write requests/s | 4.72, 5.18 | 4.73, 5.08 | 4.67, 5.07 |
| Backup CPU, µs/txn | 360, 391 | 454, 455 | 379, 398 |
| Fork to first write, p50, s | 0.535, 0.836 | 0.537, 0.875 | 0.517, 0.811 |
| The same, p99, s | 0.77, 1.29 | 0.82, 1.15 | 0.77, 1.39 |

Each cell is old, then new.

The fork is the clear loss. It now writes the name's holder and clears `pending_name` before it answers. Clearing it afterwards would let a crash delete an acknowledged fork. Overlapping the holder's write with the binding was not tried.

The write requests rose in every run; the empty packs of idle nodes are the likely cause. Lag was higher on two machines of three, with the same median; we did not find out whether that is chance. No change was measured alone.

## The fixes of format 6

We compared dbd7b3a6 with ba8517e9 on 32 cores, in three alternating runs of 20 s at a size scale of 0.1.

| Measure | dbd7b3a6 | ba8517e9 |
|-|-|-|
| Lag on one server, s | 0.42 to 0.51 | 0.41 to 0.51 |
| Lag of the agent, s | 0.54 to 0.57 | 0.58 to 0.73 |
| CPU time of the whole run, s | 365 to 381 | 352 to 395 |

The cause of the agent's higher lag is not known. Fork latency, the pause of a move and the time of a recovery were not measured.
