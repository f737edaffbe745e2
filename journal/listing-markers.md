# Listing tenants after many deletions

## Problem

After 3,180 deletions, listing 4 tenants took 6 to 8 s. Each name costs two serial reads of two copies each, and names stay for ever: a binding and a tombstone fence writers, so neither may be deleted.

## Options

Only the last was built and measured.

| Option | Objection |
|-|-|
| Delete the binding at expiry | Some stores accept `If-Match` on an absent key, so a delayed writer could bind the name again |
| An index of live names | A node of the first release would not maintain it, and a listing would omit its tenants |
| A cache in each node | The first listing after each start stays slow |
| **A marker beside the binding, whose key holds a hash of the binding's ETags** | The listing still pages through three keys for each dead name |

A marker needs no coordination. The ETags are listed before the manifest is read, and every way back to a live tenant writes the binding after the manifest, in the first release too. So a marker that is late or outdated matches nothing. A deletion that only one copy of the manifest holds is not marked, because it can be lost.

The owner writes the marker after a deletion and after an expiry. A listing writes those that are missing, so the first listing of an older bucket is as slow as before, plus one write for each name.

In `TestListingReadsNothingOfDeletedAndExpiredTenantsAfterItHasMarkedThem`, a listing sends four GET requests for each tenant that it returns, and none for the others.

If an operator puts back a manifest from before a deletion and leaves the binding, the marker still matches. The tenant is served and restorable, and a listing with deleted tenants removes a `deleted` marker.
