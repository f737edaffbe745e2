# Cold writes and scans of a fork

**Problem.** A shared fork reads each page that it lacks from the store, in about 40 ms. With 32 clients it committed 8 transactions a second, because each miss held the write lock. A cold scan ran at 100 MB/s on a fork, and at 240 MB/s at a past point.

`bench point-in-time --size 1GB --transactions 100000 --operations scan,fork-scan,fork-writes`, on a quiet 32-core machine, in three alternating runs of `aec4cc57` and `e025ce43`. Each row depends on only one of the two changes.

| | Before | After | Target |
|-|-|-|-|
| Writes of 32 clients, txn/s | 8.2–8.3 | 724–741 | 150 |
| Their p99, s | 4.7–5.1 | 0.19–0.29 | |
| Scan of a past point, MB/s | 236–266 | **420–513** | 600 |
| Scan of a fork, MB/s | 93–102 | **255–283** | 600 |

The writes exceed the bound of 250 that was calculated for three misses each. A miss fetches a block of 128 KiB, and 2,000 skewed transactions share many of the blocks of 1 GB, so expect less on a larger database. None was measured.

## Writes

The statements of a request first run in a second session, on a read view. Its file takes no lock of the page store and discards its writes, so there is no transaction that could commit. It does run `COMMIT`, which shows the pages that FTS5 flushes and the free pages that SQLite overwrites without reading. The session is the tenant's own, so its connection, memory and cores count as those of any statement.

| Option | Verdict |
|-|-|
| Release the lock at a miss, and start again | Rows of the first attempt may have been sent, and a transaction cannot be repeated |
| Turn each write into a `SELECT` | Needs a parser, and misses index pages and triggers |
| Speculate while the request is queued for the lock | The head of the queue still waits for its slowest page, with the lock |
| Speculate only if the lock is taken | Clients that start together all find it free, since the clock check precedes it |
| Speculate before queueing, until 16 in a row miss nothing | Chosen. A miss under the lock starts it again, so a warm fork pays nothing. |

A speculation ends after 1 s, or when it outgrows SQLite's page cache, and at most half of a database's connections speculate. It does not help a transaction that already holds the lock, such as an interactive one after `BEGIN IMMEDIATE`, or a `sequence` request.

## Scans

The first guess, that the window of 32 MiB was the whole limit, was half right: it allows about 210 MB/s at the store's slowest answers, and is now 128 MiB. But each page also took a goroutine and a timer, and on a fork two small writes and a disk reservation. A page that was read ahead is now copied in the reader's goroutine, and another keeps such pages in runs.

Dropping pages when that goroutine falls behind was rejected: the next scan would meet short absent ranges, and start its readahead again at each. The reader keeps its own pages then. A larger window lets fewer scans share the cache, so one that loses a prefetched extent halves its window and fetches again.

**The miss.** The figures count row bodies, which are 85% of the file, and include about 0.5 s for opening the point and widening the window. After that a trace shows no wait for the store, and 100 MB of pages in 150 ms: one goroutine runs SQLite and copies each page from memory that another core wrote. A fork copies it twice, and its writes took half of a second goroutine. Its reader also held the queue's lock during the first copy, which cost 0.17 s of each second in scheduling. That is fixed, and was not measured alone.
