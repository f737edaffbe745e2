# Failing seeds about expiry and reported damage

Each fix has a test that failed before it.

| Seed | Diagnosis | Result |
|-|-|-|
| 4757 | Expiry held the nearest snapshot of a pin without reading it. That snapshot was damaged, and the intact path around it became garbage. **Four forks lost points.** | The expiry of history, and that of a deleted tenant, first read each snapshot that replaces such a path. A pin that arrives meanwhile and needs another makes the plan stale. |
| 19452 | A repair's swap failed for its caller, who removed the generation's view, and then took effect. **The view had the only copy of two txids.** | The view stays until the swap is resolved. A first version used a `sync.Map`, which took an idle tenant over its 8 KiB. |
| 13169, 1399 | A point expired between its resolution and a page read, which gave `object_missing`. | It gives `point_expired`. |
| 13550 | A new fork's local files were damaged before it had a manifest, and their rebuild named that manifest as missing. | The outcome is unknown, and the request can be repeated. |
| 10062 | A creation met a damaged name, was refused, and was bound after the repair. | A later change had already given it an unknown outcome. |
| 8664 | A layer was truncated, but later transactions replace its pages, so later txids still restored exactly. The last-copy oracle requires every block of every layer. | Probably a false report. The rule is unchanged. |

## Open

- Removing a pin can release an older held snapshot without a new read of the one that another pin keeps.
- Seed 869 deletes an intact pack whose txids lie in the gap of an accepted loss.
- Seeds 6837 and 7556 report a deleted last copy, and are not diagnosed.
