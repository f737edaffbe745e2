# j7. A truncated register reads as absent, and a late placeholder destroys a copy

**Found by:** reading.

**Symptom:** With copy 1 lost and copy 0 truncated, any register read as never created, and could be created again.

**Cause:** A crash during a creation leaves that state, and must not block the key.

**Fix:** A truncated copy whose header shows a revision after the first is damage. A first revision, or fewer than 16 bytes, is byte for byte what a torn creation leaves, so the register cannot decide. Its users do: a name has its holder, a manifest its stream entry and objects, and a stream its node's record.

That breaks no promise: both copies are faulty, for which the limit of C7 is that the tenant stops with its files kept. On real processes, copy 1 was deleted and copy 0 cut to 10 bytes while all nodes were down. For a name or a node record, every row was served. For a manifest or a stream index, the tenant stopped. A second creation of the name was refused in all four cases.

The placeholder replaces a copy for which the store returns no ETag, so no condition can stop a late one, and a late deletion would be no better. It is never a valid record. It therefore counts as one damaged copy, which loses nothing and is healed.

**Test:** `internal/store/register/truncation_test.go`.

## Related leads

| Lead | Result |
|-|-|
| A create-only PUT takes an empty read-back for its own torn upload | Fixed. It could have overwritten the seal that won the slot. An empty object now fails the condition, and the stream checks its index before it replaces one. `TestCreateOnlyPutDoesNotTakeAnEmptyObjectForItsOwnTornUpload`. |
| The empty PUT over an undeletable object lands late | Harmless, by reading. The only deleted keys that return are markers and listing entries, of which only the key is used. |
| Two overlapping PUTs both get 409 | Harmless, by reading. Both are retried with their condition, and a failed condition is then read back. |
| `verify` reports a lagging copy | Not confirmed, by reading. Copy 0 one revision ahead is regular, and any other state must be read twice. So the report needs a copy that the store tore, or whose write it acknowledged and dropped. |
