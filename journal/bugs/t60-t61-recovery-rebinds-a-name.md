# t60, t61. A recovery gives a name to its former tenant

**Found by:** an independent tester, from the exception in [n2544](n2544-copy-with-outdated-names.md).

**Symptom:** The newest tenant of a name was an import or a fork, deleted before format 4 without a commit. `cluster recover` of a complete copy bound the name to a former tenant. `restore NAME` then gave that one's data, and the newest was not listed (C5).

**Cause:** The recovery derived names from manifests alone, where such a tenant equals a refused creation. It was assumed to have no data, but an import or fork has data without a commit.

**Fix (t60):** A binding in the copy counts as evidence too. The recovery writes it to the manifest as `held_name`, before it rewrites the binding.

**Cost:** One name lookup for each deleted tenant without other evidence.

**Fix (t61):** If the copy's names also predate that tenant, the copy equals a complete one in which a crash interrupted the creation. Either guess gives one of them another tenant's data. The recovery now refuses if such a tenant would take the name, and records the operator's answer in the manifest. Leaving the name unbound would need no answer, but would say that a tenant does not exist.

**Tests:** `test/mirror/outdated_names_test.go`.
