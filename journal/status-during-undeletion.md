# Status during an undeletion

Simulation seed 611 reported `tenant_vanished`. The last manifest write of an undeletion, which clears the pending name,
was retried for many seconds under store faults. The owner's cached manifest showed its result before the task ended.
The status followed the manifest and reported a live tenant, while SQL followed the lifecycle state and was refused.

The status now keeps the earlier time of deletion while the state is `Undeleting`. Admitting SQL earlier would have
changed the lifecycle for a fault of reporting only. Listings read the store and can still show the tenant as live first.
