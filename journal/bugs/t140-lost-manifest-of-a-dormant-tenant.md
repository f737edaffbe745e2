# t140. Nothing rewrites the lost manifest of a dormant tenant

**Found by:** a tester, on a development cluster with a mirror.

**Symptom:** After both copies were deleted, the tenant could not be restored or undeleted, and its name could not be created or imported again. `store repair` told the operator to wait for an owner (C7).

**Cause:** Only an owner rewrote a lost manifest, from its memory, and a dormant tenant has none.

**Fix:** The audit rewrites it from the witness, which is a whole copy. It requires a dormant witness, and no later ownership marker or version bound, so no node has acted on a later manifest. The mirror's manifest was no option: it differs from the original, and nothing in the mirror shows a later claim. An intact tenant costs no further request.

**Test:** `TestAuditRecreatesTheLostManifestOfADormantTenant` and `TestAuditRecreatesNoManifestFromAWitnessThatPrecedesAClaim` in `test/lifecycle`.
