# n2273. A sealer's write hides the rollback of a manifest

**Found by.** An independent tester.

**Symptom.** A token was revoked. During a later clock fault the owner crashed, and the store rolled back the manifest and its witness. The next owner accepted the token (K20).

**Cause.** Since [e609](e609-lost-time-record-reads-as-absent.md), a sealer copies uncertain times to the manifest. It read no [version bound](s50-rollback-within-an-ownership.md), so its write gave the old manifest the revision of the revocation.

**Fix.** A sealer treats a manifest below a bound as unwritable. The cost, counted: two parallel GETs for each tenant in a seal during a clock fault. A change without a bound, as by an earlier release, stays in what is open of s50. There the sealer's revision can also satisfy the owner's disk.

**Test.** `TestSealerWritesNoRolledBackManifest`.
