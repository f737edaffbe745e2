# n752. Every creation and fork goes to a node that cannot create files

**Found by:** an independent tester.

**Symptom:** With `data_dir/tenants` of one node immutable, that node gave up its tenants. Six of six creations and forks then failed with `internal`, and `/healthz` was `ok` (K1, O7).

**Cause:** The emptied node was the least loaded. Its sync probe rewrites an existing file, so it counted as healthy, and `internal` is not repeated on another node.

**Fix:** A file error before a new tenant is committed gives `unavailable`, and makes the node suspect for a minute. So the call [tries another node](e132-placement-chooses-a-faulty-node.md), later ones avoid this one, and `/healthz` names the problem. The cost: for that minute the node does not count among the healthy ones that another faulty node needs to give up its tenants.

**Test:** `TestCreationsAvoidANodeThatCannotCreateFiles` in `test/lifecycle`.
