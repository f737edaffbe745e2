# Retention belongs to the tenant

## Problem

A tenant that passed through a node with `retention: 5s` lost 30 days of history. Every expiry used the owner's setting.

## Options

| Option | Why not |
|-|-|
| Refuse to start a node whose setting differs | No rolling change is possible, and earlier releases publish no setting. |
| Shorten once all nodes agree | "All nodes" comes from a listing, which may be incomplete, and one node started on the bucket is all nodes. |
| A cluster-wide record of the longest setting | It needs its own call to be lowered, and a lower setting would not even apply to new tenants. |
| Store it in the manifest; a setting only lengthens; a call sets it | Chosen. |

The price is that lowering the setting no longer shortens existing tenants. That needs `tenant set-retention`.

## Manifests without the field

Using the first upgraded owner's setting repeats the fault once. Never expiring them makes every upgraded bucket grow for ever. The manifest has evidence, though. If its horizon has advanced, earlier owners kept at most the horizon's age, so that age is safe. If not, the default is the floor. If the tenant was verified at an age beyond even that, the earlier retention was longer by an unknown amount, and nothing expires.

Wrong guess: that the horizon's age is always close to the earlier retention. The horizon stops at the closed time, so on a node without any commit a 45-day-old tenant with 40 days of retention was given 45 days. That errs on the long side, and was left.

What remains: a young tenant of a cluster with more than 720 h gets only 720 h if its first upgraded owner is misconfigured, until a correct owner lengthens it. A tenant that is created on a misconfigured node starts with that node's period.

## Unknown fields

Preserving them would let an old node expire or collect objects that a new field protects. So a record with one is read and never rewritten, and its tenant runs no job. The cost is that a later release must write a new field only once every node knows it.

## Tenants of release 0.1

Release 0.1 stored no retention. For a manifest without one, the owner stores a period that is at least its own setting:

| The tenant's history | Stored retention |
|-|-|
| Has begun to expire | At least the age of its oldest retained point |
| Has not begun to expire | At least 720 h |
| Has not begun to expire, although it was verified at a greater age than both of those | None. Nothing expires until `set-retention`, or an owner with a long enough setting. |
