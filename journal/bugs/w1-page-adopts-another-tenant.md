# w1. A console page acts on a later tenant of the same name

**Found by:** an independent tester.

**Symptom:** After a tenant was deleted and its name reused, the open page downloaded, verified or restored the new tenant.

**Cause:** Only fork and restore accepted `expected_id`, and each refresh replaced the page's id with the current one.

**Fix:** A page keeps the id that it first loaded, and sends it with every call about the tenant. `serveLocally` checks it for each route that declares the parameter. Once the status has another id, the page shows a notice in place of its actions.

A node of the previous release refuses the parameter on four routes. The page then compares the id itself and repeats the call without it, which leaves one round trip unprotected until the upgrade ends.

**Test:** `TestActionsOfAnOutdatedPageDoNotReachTheNewTenant` and `TestPreconditionThatThePreviousReleaseRefusesIsOmitted` in `test/console`.
