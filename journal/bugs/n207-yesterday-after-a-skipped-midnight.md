# n207. "yesterday" could select the day before

**Found by.** An independent tester.

**Symptom.** In a zone that skips the hour after midnight, "yesterday 14:03" meant two days ago during the first hour of the following day.

**Cause.** The date came from subtracting a day from the local time. That landed in the skipped hour, which Go moves back across midnight.

**Fix.** The day is subtracted from the calendar date. No cost.

**Test.** `TestYesterdayIsTheCalendarDayAfterAChangeOfOffsetAtMidnight`.
