# w405. Claims read each piece that exceeds the cache

**Found by:** an independent tester.

**Symptom:** After one crash of a node with 1,000 active tenants, writes failed for up to 40 s. The claims made 150,000 reads of 800 packs.

**Cause:** The first replica shares pieces only up to a quarter of its block cache. Each further piece takes a request of its own.

**Open:** A larger share only moves the limit. With bounded memory, the replica must keep the pieces on disk, or the claims must run in groups that each read the packs once.

**Test:** `TestClaimsReadEachPackAFewTimesIfThePiecesExceedTheCache`.
