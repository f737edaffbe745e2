# e509. Refused requests fill the disk through the audit log

**Found by:** an independent tester.

**Symptom:** Refused forks with a padded `expires_in` wrote 471 MiB in about 30 s, and a neighbour's writes failed.

**Cause:** The records held the client's text, and nothing limited their number.

**Fix:** The parsed lifetime is recorded. The tokens of one share may repeat an audited action 5 times a second on a node, after a burst of 10,000. The same load now writes 2 MiB for 6,000 requests. The log still grows at that rate, so the operator still rotates it.

**Test:** `TestRefusedForksWriteLittleToTheAuditLog` in `internal/server/gateway`.
