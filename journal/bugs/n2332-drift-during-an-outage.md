# n2332. A drift during a store outage passed for a step of the store

**Found by:** an independent tester

**Symptom.** The nodes' clocks slewed 4 s ahead during a store outage of 50 s. Afterwards a timestamp selected txid 25 instead of 28, without an error (P3, C16). Without the outage it gave `timestamp_uncertain`.

**Cause.** Any change of over a second between two readings of the store counted as a step, however far apart they were. A store that steps back is taken to be wrong.

**Fix.** A change is a step only if it also exceeds a tenth of the time between the readings. chrony slews by at most a twelfth by default; a faster slew still passes for a step. Cost: a real step of the store that is this small, during an outage, makes timestamps uncertain as a drift does.

**Test.** `TestDriftDuringAnOutageIsNoStepOfTheStore` in `internal/base/clock`.
