# n2581. The seconds of a store outage restore only after its backlog is uploaded

**Found by:** an independent reviewer, who compared the manual with the promises of the third release. The manual had added this as a limit of P3.

**Symptom:** P3 says that any second older than 10 s restores from the store alone, also through store outages. After an outage, its seconds fail with `not_backed_up` until the nodes have noticed its end and uploaded their backlog. No answer is wrong. It was shown on simulated machines, not on real processes.

**Cause:** Commits continue during an outage (P6), and the store cannot have them.

**Fix:** None is possible: the refusal is correct, and is a documented limit. Refusing writes would break P6, and the store alone still could not prove that there was no commit.

**Test:** `TestSecondWithinAStoreOutageRestoresOnceItsBacklogIsUploaded` in `test/lifecycle`.
