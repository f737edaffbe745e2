# Listing tenants from their owners

## Problem

A listing read five objects for each tenant and returned 580 a second: 34 s for 20,000 tenants, and by calculation 29 minutes for a million. It found only case-sensitive prefixes, knew neither lag nor size, and failed in a store outage.

## Design

Package `control/listing`. Owners already hold the name, size and lag of every live tenant, so it stores nothing.

- **A query** (`search`, `node`, `state` or `sort`) goes to every node, which filters and sorts its own tenants after it has confirmed that it is not fenced. The cursor is the last value and name, so no node keeps state.
- **Each node returns a little more than its share** of the page: 1.25 times, plus 16. Only a node whose last entry is still inside the page is asked again. Pages are therefore full and exact also if one node has all the matches.
- **A page names the nodes whose tenants it may lack:** those that do not answer, are loading, or are being failed over. The CLI then prints what it has and fails.
- **The plain listing** still takes its names from the store, because only that has deleted and ownerless tenants. It now asks the owners for the page's range of names, and reads only the names that none serves. It skips that for fewer than 16 names, or if the reads are fewer than the nodes.

## Options

| Option | Result |
|-|-|
| Names from the store's listing alone | Not built. A million names are 2,000 serial requests, 60 s or more, and a search or a sort needs them all before its first page. |
| The name directory | Not built. It has three copies of each name, and neither lag nor size. |
| Every node returns a whole page | Not built. On 400 nodes a page of 10,000 would move a million entries instead of 19,000. |
| A silent node is complete once its stream is abandoned | Failed. `TestQueryNamesAFailedNodeUntilItsTenantsHaveOwners` got an empty page without a warning: the other nodes had answered before the abandonment, and the store was read after it. A silent node now counts as missing until gossip marks it absent, 10 to 20 s later, and its failover reports itself until it ends. |

## Numbers

`TestMeasureListing` with 1,000,000 entries on 400 services in one process on 8 cores, three runs. It has the merging and the JSON, but no network and no real tenants.

| | Seconds |
|-|-|
| First 100 by name; by a search | 0.05–0.17; 0.08–0.21 |
| First 100 by lag; by size | 0.29–0.67; 0.35–0.57 |
| All, in pages of 10,000 | 10–17 |

A cluster with that many real tenants was not measured.

## Limits

- Each page costs a call to every node, and a silent node delays it by 2 s.
- A query names a node instead of a tenant in the last step of its move ([t121](bugs/t121-listing-omitted-tenants.md)). A tenant whose lag or size changes between two pages may appear twice or not at all.
- The plain listing of a million tenants is still bounded by those 2,000 serial requests, and deleted tenants are found only by prefix.

## Listings and health in detail

| Call | Result |
|-|-|
| `GET /v1/tenants` | Names, ids and owners, in the order in which the store sorts `NAME/`: byte order, except that SeaweedFS puts `shop` before `shop-2`. `?prefix=` filters by name, and `?include_deleted=true` adds deleted tenants. |
| `GET /v1/tenants?search=&node=&state=&sort=` | With any of these, the owners list their live tenants without the store, with `size_bytes`, `lag_seconds` and `protected`. `search` is any part of a name, in any case. `state` is `protected`, `unprotected`, `lagging` (over 2 s) or `fork`. `sort` is `name`, or `lag` or `size` with the highest first. `limit` may be 10,000. `missing_nodes` names the nodes whose tenants the page may lack. That includes one that is moving. A tenant whose sort value changes between pages may be omitted or repeat. |
| `GET /v1/usage`, `GET /v1/verifications` | The usage and verifications of all tenants, or with `?tenant=` of all that have had a name |
| `GET /v1/nodes` | The registered nodes |
| `GET /v1/positions` | `commit_txid` and `backup_txid` of this node's tenants, from memory |
| `GET /v1/fleet` | A lag histogram, each node's health, the 20 tenants with the highest lag, up to 100 unprotected ones, and up to 100 names of `incomplete` ones, which have a txid that does not restore, and of those that are `down` because no log replica answers their node. A node that does not answer in 3 s has an `error`, and its tenants are not counted; if it was draining and the store does not show it empty, it has `may_own_tenants`. The `waiting_tenants` of all nodes count as unprotected. |
| `POST /v1/nodes/{node}/drain` | Moves every tenant off the node |
| `POST /v1/nodes/{node}/remove` | With `{"confirm": NODE}`, declares an unreachable machine gone. It works while no node is ready, but not on a node that has yet to accept its store, as in a bucket move. A node that answers gives `conflict`, even if it refuses the secret or the certificate. |
| `POST /v1/nodes/{node}/accept-loss` | With `{"dry_run": true}`, what is at risk. With `{"confirm": NODE}`, recovers from the remaining copies and reassigns the `damaged_tenants`. `safe_until` is absent if the log is safe or no pack proves a time. |
| `POST /v1/agent-tokens`, `GET /v1/agent-tokens`, `POST /v1/agent-tokens/revoke` | Issue, list and revoke agent tokens. The first takes `name_prefix` and an expiry, and the last is like a tenant's. |
| `POST /v1/staff-tokens`, `GET /v1/staff-tokens`, `POST /v1/staff-tokens/revoke` | The same for staff tokens. The first takes `name`, `role` and an expiry, and the last also a `name`. `GET /v1/caller` has the caller's name and role. |
| `GET /v1/audit` | A page of the audit log |
| `GET /debug/pprof/` | Go profiles |

A deleted tenant gives `tenant_not_found`. Until retention ends or the name is reused, the admin token can still fork, download and verify it, and `restore` undeletes it. Only the admin token may reuse the name, unless it is that of an owner token's fork. After that, `bilberry restore id:ID` still restores the deleted tenant, and `/v1/tenants/id:ID` reaches its status, retention, `/point`, `/generations` and `/download`. A dormant one is listed with an empty `owner`. A listing with `include_deleted` has its id, with `name_reused` set, and `name_unconfirmed` too if it may be a creation that a crash interrupted before 0.4. So has the error that an administrator gets for a point before the name's newest tenant.

| Status field | Meaning |
|-|-|
| `commit_txid` | The last durable commit. Its reply may still be on its way |
| `backup_txid`, `backup_time` | The last txid and time that restore from the store alone |
| `lag_seconds` | Age of the oldest unpublished commit, or 0 |
| `restorable`, `lost` | Inclusive ranges of txids and times. Once the retention period begins inside a lost range, the txids before it are in neither. |
| `protected` | False while the chain is broken and its repair is incomplete |
| `verified_at` | The last verification, or null |
| `source` | While the tenant follows a file: its `host`, `path`, `last_contact_at` and `state`, which is `copying`, `following`, `resyncing` or, after 10 s without a call, `silent`. `backup_time` then ends where the agent has confirmed it, and `lag_seconds` counts from there if that is over 10 s ago. While `copying`, only the admin token's status call finds the name. |
| `uncaptured` | The periods whose commits the agent missed, each with the txids before and after it |
