# v42, v49. A cold start waits for every tenant

**Found by:** the measurements and reviews of the project.

**Symptom:** Three nodes with 7,500 tenants were ready after 37 s and 244,000 store requests (v42). While the read of one manifest fails, no tenant can be created, and the listings of one client queue behind it (v49).

**Cause:** Readiness waits for the load of each tenant, idle ones too. A name counts as free only once every tenant has registered its own, which only its manifest states ([t120](t120-failed-reads-freed-lost-names.md)).

**Open:** A node needs the names of its tenants without their manifests, and can then load idle ones later.

**Tests:** `TestStartingNodeIsReadyBeforeItHasLoadedItsIdleTenants` and `TestFailingManifestStopsNoCreationOfAnotherNameAfterAColdStart`. The [queue of listings](n2335-failing-manifest-stalls-fork-listings.md) has none.
