# Telling an overwrite from a checkpoint

## Problem

The agent reads commits from the WAL, and assumes that only checkpoints write the database file. inotify says that the file was written, but not by whom or where, and merges consecutive events. So a `cp` beside a checkpoint went unnoticed ([t213](bugs/t213-overwrite-beside-a-checkpoint.md)).

## Options

| Option | Result |
|-|-|
| Hash the file after each checkpoint | The only proof by content. A busy file has two checkpoints a second, so 10 GB would need 20 GB/s. |
| fanotify, or `/proc/*/fd` | Another user's process is visible only with privileges that the agent should not have. |
| Count a checkpoint's writes, which reads of the WAL would keep from merging | Two events for each page. One large checkpoint overflows the queue of 16,384. Not built. |
| Scan after every close, and hold the commits meanwhile | An application with a connection for each request would be scanned without end. Not built. |
| Count opens of the file against opens of the WAL | Merged events make the count drift. Six processes with 5,500 connections a second had 53 needless resyncs in 40 s. |
| **The order of opens, writes and closes, without a count** | Chosen. No resync in 226,450 commits, at 190 to 5,100 connections a second from 2 to 6 processes. |

## The guards

1. A write between an open and the next open of the WAL holds commits for up to 0.5 s, with checkpoints blocked. Another write then starts a resync. So does a close, unless every page is as the checkpoint left it. Neither commits nor the watermark have passed the write.
2. A restarted agent requires the size and ctime that it stored with its cursor.
3. A close that does not follow one of the WAL requests an audit, which may take a twentieth of the time. That covers old descriptors, and interleaved connections, whose events prove nothing.
4. A patch reads the page's previous image anyway. One that has the wrong hash, with no checkpoint ahead of the cursor, is a change.

The last two find a change after commits were published, so the period that they list starts at the last complete comparison. Its txids stay restorable: they hold what the application committed, and after damage to the file they are the good copy.

`dd` changed one page 80 times beside writers that checkpointed every 5 and every 100 frames, and that copied the page's value into each of 101,304 commits. Each change got one period, and the txids on both sides of each agreed with the writer.

## Cost

In three alternating runs of `bilberry bench agent --size-scale 0.03 --duration 10s`, the agent took 168, 127 and 190 µs a transaction without the guards, and 163, 116 and 161 with them. The machine's load was 110 to 240, so any cost is below that noise. Each connection of the application now raises four inotify events, so a stalled agent's queue overflows, and its files resync, after about 4,000 connections.

On an idle machine, with `--size-scale 0.1 --duration 15s`, `2fc3acf0` without the guards alternated with `76b69e55`. The agent took 175, 189 and 190 µs a transaction without them, and 192, 193 and 186 with them. A busy transaction's p99 was 0.51 to 0.55 ms, against 0.57 to 0.70, so the guards probably cost the writer some tens of microseconds there.

## What remains

A store to a mapping, or a write below the file system, raises no event. A write in a checkpoint's milliseconds, through a descriptor that cannot be told from a connection's, raises the same events as the checkpoint alone. Only reading every page separates such histories, hence the [known issue t355](bugs/t355-unreported-write-to-a-followed-file.md).

A connection that is opened, overlaps a checkpoint, and is closed without a statement looks like `dd`, and so does `touch`. At first each cost a resync: 4 to 10 uncaptured periods in 15 s, with 5 such connections or 15 `touch` commands a second beside 240 commits a second. Comparing the file while the commits wait leaves 0 to 2 (three alternating runs of each, at load 80), and the lag is the time to read the file. If the checkpoint has passed two unread commits, the second may have replaced a changed page, and the first one's txid would lack that change. Accepting that would widen t355, so [those commits share a txid](bugs/w504-unused-connection-causes-resyncs.md).
