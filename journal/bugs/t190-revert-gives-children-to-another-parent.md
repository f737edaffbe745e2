# t190. A revert gave a deleted customer's orders to a new customer

**Found by:** an independent tester.

**Symptom:** A commit deleted the customer with the highest id, and a cascade deleted the orders. The next customer got that id. A revert with `skip` listed the customer as `key_reused`, and inserted the orders under the new one.

**Cause:** The foreign key check asked only whether a parent exists.

**Fix:** A child is a `foreign_key` conflict if it would refer to the former key of a skipped parent, and another row has that key. This covers `SET NULL` and `ON UPDATE CASCADE` too. It costs one query for each foreign key whose parent has conflicts.

**Test:** the cases of `TestRevertCases` whose names start with "children".
