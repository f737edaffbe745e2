# w605, w610, w611, y6. Staff tokens and operations reach too far

**Found by.** An independent tester.

| Id | Symptom and cause | Fix |
|-|-|-|
| w605 | The role `support` polled a customer's fork, and got its owner token. Every result was visible to that role. | Only the creator and the admin token see an operation. |
| w610 | After a complete purge, an operation still returned the keys of rows. Nothing cleared the table. | Each node's step of the purge erases the outcomes of the tenant's operations, running ones included. |
| w611 | Three diffs of a staff member had one audit record, without a table. The exception for staff was at one call site. | `RecordRead` has it, and a diff's record names its table. |
| y6 | `support` could undelete a tenant, which revives its tokens, and change its history with `verify --manifest`, unaudited. | Both need the role `admin`, and the second is audited. |

`Identity.Admin` is true for every staff role. Of its other uses, one granted a right without a role: a query timeout of up to 168 hours, which now needs `admin`. The rest select limits, messages or tenant scope, behind the role of their route.

**Cost.** Each page of a staff member's diff waits for its audit record.

**Tests.** `TestStaffTokenPollsOnlyItsOwnOperations`, `TestPurgeErasesTheOutcomesOfItsTenantOnly`, `TestEachDiffOfAStaffTokenIsAuditedWithItsTable`, `TestSupportCannotDoWhatOnlyAnAdministratorUndoes`.
