# e134. A store outage that starts during a move stops the tenant

**Found by:** an independent tester.

**Symptom:** Of 24 tenants in staggered moves, 5 or 6 refused reads and writes until the store returned.

**Cause:** The source kept requests paused until its manifest write was resolved, even if it had not sent one. After that write, the target needed the store to load the tenant.

**Fix:** It depends on how far the write has come.

| The outage begins | Result |
|-|-|
| Before the write is sent | The write is withdrawn, atomically against its first PUT, and the tenant is reattached. The same holds for a deletion. |
| After it is committed | The source sends the manifest to the target, which uses it if the store does not answer within 1 s. It does so only for its first load after that attachment. The name is checked at the next audit. |
| In between, for the source alone | The target applies the change. It replaces only the manifest that the source's write would replace, so it acts like a delayed write of the source. |
| In between, for both | The source serves reads. Each response needs the target's confirmation that it is not fenced and has not begun to load the tenant. Writes wait: see [e104](e104-outage-during-handoff-write.md). |

The cost: a move or deletion that meets a short outage before its write now fails with `unavailable`, where it waited. The three new calls store nothing, and a target of an earlier release refuses them.

**Test:** `test/lifecycle/handoff_outage_test.go`.
