# w2. A typed time is an hour from the time shown

**Found by:** an independent tester.

**Symptom:** In a zone whose rules had changed recently, the console selected a point an hour from the typed time.

**Cause:** The node resolved the text with its time zone database, and the browser formatted times with its own.

**Fix:** The node parses the text at the zone's current offset, which the browser supplies, and reports whether the text was a local time. `typed_time.js` then finds that date's offset by the browser's rules, and refuses a skipped or repeated time. A zone name inside the text is treated the same way. Refusing every disagreement was rejected: it would make such zones unusable until the next release.

**Test:** `TestTypedTimeUsesTheZoneRulesOfTheBrowser` in `test/console` gives the browser other rules for Berlin, and types times on both sides of a transition.
