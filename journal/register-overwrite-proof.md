# Proof before a register copy is overwritten

## Problem

A change used the state of the copies that the previous change had left in memory. If copy 1 was lost in between, the next change overwrote the only valid copy, and one torn upload and a crash destroyed the manifest or index. A reproduction on a cluster with default settings showed it. The register's simulation had not, because each seed used either torn writes or a lost copy, never both.

`TestSimulatedDamageAndTornWritesLoseNothing` combines damage with torn, abandoned, late and duplicated writes, and reads the register after every applied write. The old protocol fails 295 of its 500 seeds.

## Options

`TestSwapOnProfileS3`: 5,000 changes of 16 KiB in simulated time, one run each.

| Before a change | p50, ms | p99, ms | GETs per change | Outcome |
|-|-|-|-|-|
| Nothing | 148 | 377 | 0 | Destroys the register |
| Read copy 1 | 182 | 398 | 1 | Safe, but keeps cached ETags and a second code path for repair |
| Read both copies in parallel | 191 | 390 | 2 | Chosen. A value carries only the identity of its change, and a stale writer fails before it writes. |
| HEAD of copy 1 | | | | Not built: damage at rest keeps the size and ETag |
| Skip the read if the last one is recent | | | | Not built: it is still a cached state |
| A third copy | | | | Not built. It costs a third PUT, and nodes of the first release would leave it stale or collect it as garbage. |

All have two PUTs. The second needs no read, because the first has just been confirmed. Creation overwrites nothing and is unchanged.

## What the simulation found in the fix

Each of these passed 500 seeds and failed about 1 of 10,000. With all three corrected, 60,000 seeds pass.

- A flipped byte keeps the ETag, and so did a repair with the same bytes. A late duplicate of the repair could therefore tear the repaired copy while the next change tore the other. A repair now changes 4 bytes of salt. The first version salted only corrupt copies; a later deletion and unsalted repair brought the old ETag back.
- With corrupt metadata MinIO fails every conditional PUT, so that repair has no condition. Writing the record that way let a late request roll a copy back by one revision, which looks like half a change and is never reported. It now writes an invalid placeholder.
- Wrong guess: that the placeholder could be followed directly by the record. A slow healer then rolled the copy back in two steps. It now reads again after the placeholder.

The salt is the last quarter of the former nonce. A node of the first release sees a salted copy as a different change of the same revision, with the same data, and makes the copies equal.

## Recreation

Owners used to delete two corrupt copies and create the register again. A late DELETE could remove the new copies, and the revision restarted at 1. `Recreate` writes conditionally over whatever is there, and writes a copy that is merely unreadable last.

## What two copies cannot survive

Both copies can be bad at once without a wrong step by the writer: one is lost while a write to the other is in flight and that write is torn, or one is lost before a torn one has been repaired. Only a third copy would cover that. A running owner then recreates the record from memory.
