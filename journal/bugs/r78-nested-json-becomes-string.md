# r78. Imported views quoted nested JSON, unreported

**Found by:** an independent tester.

**Symptom:** `json_object('a', (SELECT json_group_array(...)))` gave a string, where the source's SQLite nests the array.

**Cause:** SQLite 3.54 drops the JSON subtype of a subquery.

**Fix:** The report has `subquery_json_is_text`.

**Test:** `TestDialectOfViewsAndTriggersIsReported`.
