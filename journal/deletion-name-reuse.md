# A request paused by a deletion was answered by the deleted tenant

Seeds 6285 and 13982 (`txid_meaning`). The owner lost the store just after its deletion reached the manifest, and another node reused the name.
The owner routed a later request to its paused tenant, and answered it from that tenant once the deletion finished.
`waitUntilResumed` now returns `not_owner` if the tenant was deleted during the wait, so the request is routed again and the name's binding is checked.
