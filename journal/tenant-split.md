# Splitting the tenant package

## Problem

`control/tenant` had 8,730 lines, and nearly every file reached every other through one `host` value. Its own tests could build a part only around a `host` with nil fields.

## Options

| Option | Result |
|-|-|
| The new packages import `tenant` | Not built. It would export the executor, the request gate and the database, and the node would wire four packages instead of one. |
| `tenant` imports them, and implements their interfaces | Chosen. The node changed one call. `transfer` sees a tenant through `Host`, `Executor` and `Tenant`, `fork` through four methods, and `admission` not at all. |

Two small packages followed from that direction: `action` has the handler type and the error classes, and `ownercall` the call to whichever node owns a tenant.

## One state machine for transfers

The plan was a `Step` function in `transfer`. That package imports `lifecycle`, so `lifecycle.Step` cannot call it, and a second machine inside the first would repeat its states outside the exhaustive test. The real difference was elsewhere: a claim joined the stream inside its commit, a move in a step of its own, and three places changed the manifest's owner. All now take `CopyDatabase`, `JoinStream`, the commit and `Load` in `lifecycle/transfer.go`, and change the manifest through `ownerChange`. The exhaustive test gained two rules: no claim commits outside the stream, and none without its database unless that loss is accepted.
