# n2413. An unfinished body extends a stop

**Found by:** an independent tester.

**Symptom:** An owner token sent a restore's body byte by byte beside a long script, and a stop exceeded its 30 minutes (O8).

**Cause:** A restore was exempt from that limit before its body was read.

**Fix:** The limit applies while a tenant token's body is read.

**Test:** `TestUnfinishedBodyOfATenantTokenDoesNotExtendAStop`.
