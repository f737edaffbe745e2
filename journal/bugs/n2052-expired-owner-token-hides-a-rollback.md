# n2052. An expired owner token hid the failed ROLLBACK of a fork

**Found by:** an independent tester.

**Symptom:** A fork's `ROLLBACK` reached another node with an expired owner token, while the store was slow. The next insert, sent to the owner with a token of the fork, was acknowledged and never committed (P6).

**Cause:** The fix of [n1902](n1902-refused-tokens-share-a-report-budget.md) waited for the failure report only if the token named the tenant. An owner token names the fork's source.

**Fix:** open.
