# e401. A fork of the second release stopped being a fork

**Found by:** an independent tester

**Symptom.** After nine resets, a fork from before the upgrade had no `forked_from`, and the next reset gave `invalid_request`.

**Cause.** Only its first generation named its source, and archiving or expiry removed that from the manifest.

**Fix.** Both now store `origin` first, once format 2 is allowed. If the generation is already archived, the owner takes the origin from the oldest archive. One that expired before the upgrade is recorded nowhere in the fork's objects, and stays a known issue: the second release wrote no entry under `forks/`, and a later entry lacks the txid from which a reset selects the changed pages. Cost: in its first retention period, any tenant with an archive reads it once after each load.

**Experiment.** Three nodes of `a0e669e`, and of `8b00272`, ran with a retention of 20 s. A source and its fork committed for two minutes. The key and stored bytes of every object and local file were then searched for the ids, in hexadecimal and binary, and the names of both tenants.

| When | What names both tenants |
|-|-|
| After the fork | The fork's manifest. The source's pin was already gone. |
| After the expiry | None of the 39 and 34 objects. Of the local files, only one node's `audit.log`. |

The manifest's `owner.start` keeps the origin's txid and checksum until the first move, but no tenant. The source's history at that txid had expired too, and a sibling fork has the same position. The audit record names the source without its id, is on one disk, and may be rotated away. A name can be reused, and a reset from the wrong tenant would disclose that tenant's data. So nothing that the service can trust holds the origin.

**Test.** `internal/backup/fork_origin_test.go`, which has the expected failure too.

**Closed** with the [upgrade floor](../upgrade-floor.md). The manual describes such a fork as an ordinary tenant. `TestForkWhoseFirstGenerationExpiredBeforeTheUpgradeIsAnOrdinaryTenant` replaces the expected failure.
