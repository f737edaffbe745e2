# w615. Lost usage and audit objects are not reported

**Found by.** An independent tester.

**Symptom.** After the store had lost objects of those logs, the reports succeeded with too few commits and records.

**Cause.** Nothing referenced the objects, so a listing stood for the whole log.

**Fix.** Each log has an inventory of the objects that a query or a merge has seen. Readers take its keys as candidates too, so a missing one is damage, and `store repair` copies it back. A merge and the expiry remove a key before they delete its object.

| Option | Verdict |
|-|-|
| Check the records' sequence numbers | A refused append leaves a gap, and a filtered query reads few objects. |
| Each upload adds itself | Hundreds of nodes would contend for one register. |
| The merging node and each query add what they list | Chosen |

**Cost.** Two reads for each listing of a query, a listing and usually one swap before a report's first page, one swap for each merge, and at most one an hour for the unmerged objects of a log. A swap after each upload raised the cost of a small cluster by 6%. An object that is lost before it is recorded goes unnoticed, as does one that is lost with the inventory. After a rollback of the inventory, merged objects count as lost until the next daily expiry.

**Tests.** `TestLostObjectIsReportedUntilItIsRepairedOrExpires`, `TestMergedObjectsAreNoDamage`.
