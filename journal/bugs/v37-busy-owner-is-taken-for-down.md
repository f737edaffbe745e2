# v37. A lost zone overloads the survivors

**Found by:** the measurements of the project, and reproduced by an independent tester.

**Symptom:** After the loss of a third of 120 nodes under load, 26% of the writes were acknowledged, and two survivors were fenced.

**Cause:** Overload causes more work. An owner whose probe takes over 250 ms counts as down, so its routes are read from the store. Calls that time out dial again, and claims compete with the commits of a node.

**Open:** Lookups, dials and claims need budgets. See also [the first changes](../lost-zone-at-peak.md).

**Test:** `TestBusyOwnerCausesNoLookupInTheStore` shows the first cause only. The others need real CPU contention.
