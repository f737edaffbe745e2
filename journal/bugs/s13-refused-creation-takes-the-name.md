# s13. A refused creation appears under its name

**Found by.** The simulation, in seed 605783 of `491ba65`.

**Symptom.** A fork lost a race for its name and got `tenant_exists`. After the winner's deletion, the name referred to the loser (C1, C5). That needs two clocks that differ. Without a clock fault, the loser is listed as a former tenant once the name is reused.

**Cause.** The repair of [e213](e213-rebuild-omits-listings.md) inferred that a deleted tenant had held its name if the bound tenant was created after that deletion.

**Fix.** It draws no such inference for a tenant with the retention of a refused creation, which is explicit and at most a minute. That needs no new field. The cost: a tenant with such a retention by choice stays unlisted for that minute, if its record is lost and its owner has restarted.

**Test.** `TestRefusedCreationIsNotListedAfterItsNameIsReused`. With only this change, the seed has the same trace up to the faulty write, and passes.
