# w104, w105, w322. The damage of a mark was a flag

**Found by:** an independent tester.

**Symptom:** Beyond retention, damage to one mark listed all as unrestorable, for good. A new mark at a damaged txid was listed as restorable (U7, C13).

**Cause:** New damage set `path_damaged` on every pin that existed then, and nothing cleared it. The path ignored the damaged keys of snapshots. A held snapshot that was `superseded` for its damage was never read again.

**Fix:** `restorable` follows the mark's own path against `damaged_held_keys`, which each check recomputes. A check also restores a superseded held snapshot, and uses it again if that succeeds. The flag counts for a mark only if its path starts in a fork's source, whose objects the manifest does not list. A new mark at that txid inherits it, and a successful restore clears it.

**Cost:** A check of held objects also reads those that are known to be damaged.

**Test:** `TestMarkIsUnrestorableOnlyWhileAnObjectOfItsOwnPathIsDamaged`.
