# t2. A click of the browser tests misses

**Found by:** an intermittent test failure.

**Symptom:** Now and then a browser test waited in vain for the effect of a click.

**Cause:** The helper read an element's coordinates and then clicked there. A refresh could move the element in between, and a disabled button ignored the click.

**Fix:** `clickElement` listens for the click on its element, suppresses mouse events that reach another one, and aims again after a miss. Waiting for the element to stop moving would only narrow the race.

**Test:** `TestClickReachesAnElementThatMovesUnderThePointer` in `test/console`.
