# Where the time goes

## Questions that one machine cannot answer

400 node processes on 32 cores carry 10,000 txn/s, a fiftieth of the target. The [only run at full size](first-release-fleet-figures.md) used the first release, with busy tenants placed by hand and clients that knew each owner.

1. Do 400 nodes carry 500,000 txn/s when every request enters at a random node, and the cluster places the tenants?
2. In each phase, how far is the time from the hardware's limit, and what do the machines do meanwhile?
3. What breaks first with more load, more forks, more tenants, a store that has not split its prefixes, and a lost zone?
