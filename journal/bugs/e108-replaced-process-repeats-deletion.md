# e108. A replaced process repeats a fenced deletion

**Found by:** an independent tester.

**Symptom:** The old process marked a tenant as deleted while its successor served it. The name was created again, and two tenants answered for it.

**Cause and fix:** As [e101](e101-replaced-process-repeats-handoff.md).

**Test:** `TestReplacedProcessCannotRepeatItsHandoffOrDeletion` in `test/lifecycle`.
