# u1. An unknown column in double quotes became text

**Found by:** an independent tester.

**Symptom:** A migration filled a new column with its own name.

**Cause:** Every tenant accepted double-quoted strings.

**Fix:** [A setting](../double-quoted-strings.md), off for new, empty tenants.

**Test:** `TestNewTenantRefusesDoubleQuotedStringsUnlessItsCreationAllowsThem`.
