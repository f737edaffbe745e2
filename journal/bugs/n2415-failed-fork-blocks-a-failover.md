# n2415. A failed fork blocks a failover

**Found by:** an independent tester.

**Symptom:** The store refused writes of a tenant's `loaded` bound. After a fork attempt and its owner's crash, the tenant stayed down (O7).

**Cause:** Since n2272, the witness of a new pin needs that bound, and a claim needs the witness. A restart, and a revocation whose settings bound is refused, had the same effect.

**Fix:** If the bounds of a change fail or stall for 2 s, its version goes to a fallback bound, `change-witnesses/<id>.bound`, which every check reads too. It has the prefix of the witness, which a claim needs anyway. The change then succeeds. Skipping the bound was rejected unbuilt: a repeated call would acknowledge a change that no bound covers.

The cost, counted and not timed: one more parallel GET in each claim, load after a restart, and restore from a sealed or detached stream. Like `loaded`, the fallback is overwritten, so it misses a rollback that includes it. A tester measured two more costs. With 3.2 s for each store request, a change of retention took 21.8 s instead of 19.3 s. If a bound fails for 3 s while the fallback is unwritable, the change gives `outcome_unknown` after 17 s, where it succeeded after 3 s; its repetition succeeds.

**Test:** `TestUnwritableBoundBlocksNeitherAFailoverNorARestart`, `TestFallbackBoundShowsARollback`.
