# Unlisted losses and late releases of shared forks

A campaign of 20,000 seeds found these. A fork's repair marks only its own objects, so only the snapshot of its base lists a loss in the source.

| Seeds | Cause | Outcome |
|-|-|-|
| 344, 4026, 15991 | An unrepairable fork started no generation, so it stayed shared and nothing examined its base. | It stops sharing. All three pass. |
| 76, 1249 | Verify returned after the repair's snapshot, while that of the base was pending, and lost points were listed as restorable until it ended. | Verify of a repaired fork completes both. |
| 18078, 5915 | `lost` has the right txids. It ends at the last commit's time, and the failing timestamps appear to be later. The restore fails with the right error. | Open. |
| 7771, 8089, 18158, 8767 | A pin is checked at intervals of half its age, up to an hour, and each level of a chain waits for the one below. That exceeds the simulation's 30 minutes. | Open. With 180 minutes, as a diagnosis only, three released everything; the replay of 7771 was not finished. |
