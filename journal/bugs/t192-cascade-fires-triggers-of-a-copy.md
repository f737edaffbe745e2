# t192. A restored copy doubled the effect of a trigger

**Found by:** an independent tester.

**Symptom:** After `restore-table --new-name orders_old`, deleting a customer returned each ordered item to the stock twice.

**Cause:** The copy had the foreign keys and the triggers of the table, so a cascade fired the triggers of both.

**Fix:** A copy has no trigger that an action of its foreign keys can fire.

**Test:** `TestForeignKeyActionFiresNoTriggerOfACopy`.
