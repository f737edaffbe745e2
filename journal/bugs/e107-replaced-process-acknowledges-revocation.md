# e107. A replaced process acknowledges a revocation

**Found by:** an independent tester.

**Symptom:** A process that had been replaced wrote a revocation and returned 200. Its successor went on accepting the token.

**Cause and fix:** As [e103](e103-revocation-spans-a-fence.md).

**Test:** `TestChangeThatSpansAFenceIsNotAcknowledged` in `test/lifecycle`.
