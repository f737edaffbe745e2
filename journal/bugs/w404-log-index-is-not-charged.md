# w404. The index of the log is not charged to any limit

**Found by:** an independent tester.

**Symptom:** In a store outage with small transactions, the heap grew by a third of the size of the log. A full log of 8 GiB would need 2.9 GB. Nobody ran it under a memory limit.

**Cause:** `nodelog.TenantLog` keeps 32 bytes for each record, which neither the memory plan nor backpressure counts.

**Open:** Either the index becomes sparse, or its size counts towards the utilization. The second is simple, but shortens the outage that a node can bridge.

**Test:** `TestIndexOfAFullLogFitsIntoMemory` extrapolates the index to the usage at which writes are refused.
