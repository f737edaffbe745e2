# One verified manifest read

## Problem

Each caller combined a read with its own choice of rollback checks, and `IsExpired` was also true for a fence. Two copies of one deletion rule disagreed (c1): for a fence, the stream's collector kept packs, while a replica discarded its sealed log. The proofs that delete local files read the manifest without any check of markers or bounds.

## Design

| Read | Checks | Result | For |
|-|-|-|-|
| `ReadHint` | none | `Stored` | routes |
| `ReadManifest` | witness, without a write | `Stored` | restores, listings, the mirror |
| `ReadVerified` | heals; witness, ownership marker, three bounds | `Verified` | swaps and deletions |

Only package `catalog` converts a `Stored` to a `Verified`, and `SwapManifest` takes nothing else. `restore.OpenVerified` gives the deletion proofs a reader, and reports a fence as a missing manifest. `manifest.State` replaces `IsFence`, the linter requires every value in a switch on it, and `IsExpired` is now `IsTombstone`.

## What failed

- **Two reads**, as the study proposed. A restore has read-only credentials and must still prefer the witness, so it fits neither.
- **Every check in every read.** A move on a slow store took 25 round trips instead of 22. An owner, and the target of its move, already hold a verified version, which is later than any marker or bound. `Reread` compares with that instead.
- **One read that always prepares a swap.** It retains both copies' bytes: 8,451 bytes for each idle tenant instead of 7,360.
- **A full check for each pin.** A source with 5,000 shared forks would send 20,000 more requests a round. A fork that is still shared keeps its pin without one.

## Cost

`ReadVerified` adds one HEAD and three GETs, in one round. A claim made the same requests in two rounds. They are new for the release of a detached tenant's packs, of a pin, and of local files: a fork with its snapshot went from 30 to 37 store reads.

The change removed 236 lines of source and added 364, before the renames. It is no net deletion.
