# s9. A console test took an error message for the replacement notice

**Found by.** Continuous integration.

**Symptom.** `TestUndoDoesNotRevertALaterTenantOfTheSameName` still saw the undo button in 1 of 30 runs.

**Cause.** It waited for the new tenant's id anywhere on the page. Since [w1](w1-page-adopts-another-tenant.md), the timeline's `conflict` can name that id before the next status arrives. The button's call fails with `conflict` meanwhile.

**Fix.** The test waits for the notice. Its assertions are unchanged.
