# n2353. Replaced nodes that resume after a bucket move take over the former bucket

**Found by:** an independent tester, as a way around the fix of n2103.

**Symptom:** Two of four nodes were paused, and empty disks stood in for them in a bucket move. Once resumed, the two took over a moved node's tenant, served old rows and acknowledged a write that the cluster never saw (O13, P6).

**Cause:** In the former bucket they were neither removed nor failed over, so they ruled out a move. Only a registration read the move markers.

**Fix:** A failover reads the marker of the epoch that it abandons, and if that exists, checks the markers as a registration does. The cost is one concurrent read. A stopped node whose cloned disk has started on a copy may not be failed over until it starts again ([n2291](n2291-rehearsal-blocks-the-original.md)).

**Test:** `TestStreamIsNotAbandonedWhileItsMoveMarkerExists` in `internal/control/cluster`.
