# n603. The packs of a reopened stream were checked only once

**Found by:** an independent tester

**Symptom.** The owner restarted. Later a pack of its earlier epoch was lost, and it returned at once with a new disk. The tenant failed with `object_missing`, while both replicas had the frames (B8, P6).

**Cause.** After one check, a sealed copy read its packs again only if the stream was abandoned. It assumed that an owner that reopens its stream has the databases.

**Fix.** Open.
