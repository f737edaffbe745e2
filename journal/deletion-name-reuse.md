# A request paused by a deletion was answered by the deleted tenant

Seeds 6285 and 13982 (`txid_meaning`). The owner lost the store just after its deletion reached the manifest, and another node reused the name.
The owner routed a later request to its paused tenant, and answered it from that tenant once the deletion finished.
`waitUntilResumed` now returns `not_owner` if the tenant was deleted during the wait, so the request is routed again and the name's binding is checked.

## One gate, and the former tenants of a name

The first fix was a call in each method, and revocations and SQL lacked it. Every request now passes one gate in the API. SQL waits only where it opens a session, because an open transaction must be able to finish during a pause.

After a reuse, nothing led to the deleted tenant's id. A field in the binding would have kept nodes of the previous release from rewriting it. An object beside the binding costs one write at each reuse, and the listing of names already returns it.
