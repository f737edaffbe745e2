# A failover waits while listings or node records fail

**Problem.** A tester noted that failing listings, or 503s on `nodes/` alone, block a failover. On three processes, each fault kept a killed owner's tenant down for the 30 s that were measured. The replicas logged the failing request and kept trying.

**Options.** Neither request can be skipped safely, so neither option was built.

- The listing finds packs beyond lost slots or a rolled-back index. A seal without it could end the epoch below published commits (P1).
- The records show whether a replica was [replaced](bugs/n702-replaced-replica-seals-from-its-copy.md). Without them an outdated copy could seal the log (P6).

**Decision.** These are store outages, and a failover needs the store.
