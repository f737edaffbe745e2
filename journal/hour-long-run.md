# An hour on separate machines

## Questions that one machine cannot answer

Processes on one machine share its page cache, so killing one loses no unsynced write, and a frozen process is not a silent network. No run of this release has lasted long enough for history to expire.

1. Do memory, descriptors, disk use, CPU, store requests, stored bytes, lag and mirror lag level off, with 2,500 tenants a node and no operator?
2. Does every acknowledged write survive a rolling upgrade from 0.4, a power loss of one and of all nodes, a silent zone and a store outage, and does the cluster return to its level after each?

Six nodes are the fewest that leave a log two replicas, and a choice of them, after the loss of one of three zones.
