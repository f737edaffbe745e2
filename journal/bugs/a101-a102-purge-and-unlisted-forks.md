# a101, a102. A purge overlooks a fork, or waits for one that does not exist

**Found by:** an independent tester.

| Id | Symptom | Cause | Fix |
|-|-|-|-|
| a101 | With stale listings, a purge gave `complete: true` and no fork, although a new fork had a copy of the data. | A fork whose pin is released is found only by a listing. | The purge first waits until a listing shows an object that it has just written. |
| a102 | After a machine was lost while it created a fork, the source's purge gave `conflict` for six hours, for an id that did not exist. | The pin precedes the fork's manifest, and only a timeout fenced the absent fork. | A purge fences it at once. A creation that is still running then fails. |

**Cost:** A purge and its dry run make three more requests, and wait for as long as listings lag. Without a purge, such a pin still lasts for up to six hours, which a fork that needs a full restore may take.

**Tests:** `TestPurgeNamesAForkThatAStaleListingLacks` and `TestPurgeFencesAForkThatHasAPinAndNoManifest`.
