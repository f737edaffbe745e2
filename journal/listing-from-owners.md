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
