# v52. Dense nodes take long to level off

**Found by:** the [hour-long run](../hour-long-run.md).

**Symptom:** A returned zone had a quarter of its share after 19 minutes. Memory and the number of objects still grew after an hour.

**Cause:** A node moves four tenants in 10 s, however many it has. The block cache had not reached its limit, and no other cause of the growth is known.

**Open:** The number of moves should follow the imbalance, without overfilling a node that many others choose.

**Test:** `TestEmptyNodeOfADenseFleetIsFilledInTenMinutes` covers the balance only.
