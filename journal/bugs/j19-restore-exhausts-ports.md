# j19. Repeated restores exhausted a machine's ports

**Found by.** The fault campaign on separate machines.

**Symptom.** After some thousand runs of `bilberry restore`, connections failed and exact restores warned of an unreadable stream.

**Cause.** The search for the end of a stream reads 32 slots at once, each on its own connection, and each closed connection keeps its port for a minute. Pacing the dials helped only on a store without latency.

**Fix.** The command reads a database below 64 MiB over six connections, until a read has waited 300 ms. The pacing is removed. [Store behaviour](../store-behaviour.md) has the attempts and the cost, about 0.1 s for a small restore.

**Test.** `TestReadLimitEndsOnlyUnderALongBacklog`.
