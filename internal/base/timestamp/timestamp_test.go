package timestamp

import (
	"slices"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func getReferenceTime(t testing.TB) time.Time {
	berlin, err := time.LoadLocation("Europe/Berlin")
	require.NoError(t, err)
	return time.Date(2026, 3, 2, 0, 30, 0, 0, berlin)
}

func TestParseAcceptsCommonForms(t *testing.T) {
	for text, expected := range map[string]string{
		"2026-03-01T14:03:07.123456789Z": "2026-03-01T14:03:07.123456789Z",
		"2026-03-01t14:03:07,5z":         "2026-03-01T14:03:07.5Z",
		" 2026-03-01  14:03:07 +01:00 ":  "2026-03-01T13:03:07Z",
		"2026-03-01 14:03:07-0330":       "2026-03-01T17:33:07Z",
		"2026-03-01 14:03:07+10":         "2026-03-01T04:03:07Z",
		"2026-03-01 14:03:07 +0100 CET":  "2026-03-01T13:03:07Z",
		"2026/03/01 9:03 UTC+2":          "2026-03-01T07:03:00Z",
		"2026-07-01 14:03:07 local":      "2026-07-01T12:03:07Z",
		"yesterday at 14:03:07 local":    "2026-03-01T13:03:07Z",
		"Yesterday 14:03:07 UTC":         "2026-02-28T14:03:07Z",
		"14:03:07 yesterday UTC":         "2026-02-28T14:03:07Z",
		"14:03:07 +01:00 yesterday":      "2026-03-01T13:03:07Z",
		"2026-07-01 9:03 Asia/Kolkata":   "2026-07-01T03:33:00Z",
		"today 9:03 America/New_York":    "2026-03-01T14:03:00Z",
		"1 week ago":                     "2026-02-22T23:30:00Z",
		"10 MIN AGO":                     "2026-03-01T23:20:00Z",
		"10m ago":                        "2026-03-01T23:20:00Z",
		"1h30m ago":                      "2026-03-01T22:00:00Z",
		"1 day 1.5 hours ago":            "2026-02-28T22:00:00Z",
		"1772373787":                     "2026-03-01T14:03:07Z",
		"@1772373787.05":                 "2026-03-01T14:03:07.05Z",
		"1772373787.123456789":           "2026-03-01T14:03:07.123456789Z",
		"14:03:07 UTC":                   "2026-03-01T14:03:07Z",
		"14:03:07.5Z":                    "2026-03-01T14:03:07.5Z",
		"0:10 local":                     "2026-03-01T23:10:00Z",
		"9:03 America/New_York":          "2026-03-01T14:03:00Z",

		"Sun Mar  1 14:03:07 UTC 2026\n":       "2026-03-01T14:03:07Z",
		"Sun Mar  1 02:03:07 PM EST 2026":      "2026-03-01T19:03:07Z",
		"Sun 01 Mar 2026 12:03:07 AM CET":      "2026-02-28T23:03:07Z",
		"Wed  1 Jul 14:03:07 BST 2026":         "2026-07-01T13:03:07Z",
		"Sun Mar  1 14:03:07 -03 2026":         "2026-03-01T17:03:07Z",
		"Sun Mar  1 14:03:07 +0545 2026":       "2026-03-01T08:18:07Z",
		"Sun, 01 Mar 2026 14:03:07 +0100":      "2026-03-01T13:03:07Z",
		"Sun Mar 1 14:03:07 2026 -0600":        "2026-03-01T20:03:07Z",
		"Sun Oct 25 02:30:00 CEST 2026":        "2026-10-25T00:30:00Z",
		"Sun Oct 25 02:30:00 CET 2026":         "2026-10-25T01:30:00Z",
		"Sun Mar 1 14:03:07 Asia/Kolkata 2026": "2026-03-01T08:33:07Z",

		"now": "2026-03-01T23:30:00Z",
	} {
		actual, err := Parse(text, getReferenceTime(t))
		require.NoError(t, err)
		assert.Equal(t, expected, actual.UTC().Format(time.RFC3339Nano), text)
	}
}

func TestParseRefusesWithTheReason(t *testing.T) {
	for text, expected := range map[string]string{
		"2026-03-01 14:03:07":        "no time zone",
		"2026-03-01":                 "no time of day",
		"01/03/2026 14:03:07 UTC":    "order of day and month",
		"2026-03-01 14:03:07 CST":    `"CST" does not identify one UTC offset`,
		"2026-03-01 2:03:07 PM UTC":  "24-hour",
		"2026-10-25 02:30:00 local":  "occurs 2 times",
		"2026-03-29 02:30:00 local":  "occurs 0 times",
		"2026-02-30 14:03:07Z":       "day out of range",
		"2026-11-01 1:30 US/Pacific": "occurs 2 times",
		"today 9:03 Europe/Berln":    `unknown time zone "Europe/Berln"`,
		"today 9:03 Etc/GMT+1":       "does not identify one UTC offset",
		"99999w ago":                 "out of range",
		"1M ago":                     "minutes or months",
		"1M2d ago":                   "minutes or months",
		"1 month ago":                "invalid duration",
		"-5m ago":                    "invalid duration",
		"1772373787123":              "if it is in milliseconds, write 1772373787.123",
		"1772373787123456789":        "nanoseconds",
		"177237378":                  "Unix seconds have 10 digits",
		"20260301":                   "Unix seconds have 10 digits",
		"20260301140307":             "Unix seconds have 10 digits",
		"2026030114":                 "in the future",
		"14:03:07":                   "no time zone",
		"14:03:07 local":             `write "yesterday 14:03:07 local"`,
		"today 23:31 UTC":            "it is now 2026-03-01 23:30:00",
		"2026-07-01 14:03:07 CET":    "does not identify one UTC offset",

		"Sun Mar  1 14:03:07 CST 2026":    "does not identify one UTC offset",
		"Sun Mar  1 14:03:07 IST 2026":    "does not identify one UTC offset",
		"Sun Mar  1 14:03:07 PST 2026":    "does not identify one UTC offset",
		"Sun Mar  1 14:03:07 2026":        "no time zone",
		"Sun Mar  1 02:03:07 PM 2026":     "no time zone",
		"Sun Mar  1 14:03:07 UTC":         "one year",
		"Sun Mar  1 14:03:07 AM UTC 2026": "hour out of range",
		"Mon Mar  1 14:03:07 UTC 2026":    "is a Sunday",
		"Sun Oct 25 02:30:00 local 2026":  "occurs 2 times",

		"": "not recognised",
	} {
		_, err := Parse(text, getReferenceTime(t))
		assert.ErrorContains(t, err, expected, text)
	}
}

func TestDateOutputOfEveryZoneIsReadExactlyOrRefused(t *testing.T) {
	acceptedAbbreviations := map[string]bool{}
	for _, name := range strings.Fields(`Europe/Lisbon Europe/London Europe/Dublin Europe/Berlin Europe/Athens Europe/Moscow
		Africa/Lagos Africa/Maputo Africa/Johannesburg Africa/Nairobi Asia/Jerusalem Asia/Karachi Asia/Kolkata
		Asia/Kathmandu Asia/Jakarta Asia/Makassar Asia/Jayapura Asia/Hong_Kong Asia/Shanghai Asia/Manila Asia/Tokyo
		Asia/Seoul Australia/Perth Australia/Adelaide Australia/Sydney Pacific/Auckland America/St_Johns America/Halifax
		America/New_York America/Havana America/Chicago America/Denver America/Los_Angeles America/Anchorage America/Adak
		America/Sao_Paulo`) {
		location, err := time.LoadLocation(name)
		require.NoError(t, err)
		for _, month := range []time.Month{time.January, time.July} {
			expected := time.Date(2025, month, 9, 14, 3, 7, 0, location)
			abbreviation, _ := expected.Zone()
			actual, err := Parse(expected.Format(time.UnixDate), getReferenceTime(t))
			if slices.Contains([]string{"CDT", "CST", "IST", "PST"}, abbreviation) {
				require.Error(t, err, name)
				continue
			}
			require.NoError(t, err)
			assert.True(t, expected.Equal(actual), "%s was read as %s", expected, actual)
			acceptedAbbreviations[strings.ToLower(abbreviation)] = true
		}
	}
	for abbreviation := range abbreviationOffsets {
		assert.Contains(t, acceptedAbbreviations, abbreviation)
	}
}

func TestLocalZoneIsRefusedIfTZDidNotLoad(t *testing.T) {
	const text = "2026-03-01 14:03:07 local"
	now := time.Now().In(time.FixedZone("UTC", 0)) // Equivalent to time.Local after its fallback.
	t.Setenv("TZ", "Europe/Berln")
	_, err := Parse(text, now)
	require.ErrorContains(t, err, `TZ is "Europe/Berln"`)
	_, err = Parse(text, now.UTC())
	require.NoError(t, err, "the caller chose the location")
	t.Setenv("TZ", "UTC")
	_, err = Parse(text, now)
	require.NoError(t, err)
}

func FuzzParseAgreesWithRFC3339(f *testing.F) {
	f.Add("2026-03-01T14:03:07.25+05:45")
	now := getReferenceTime(f)
	f.Fuzz(func(t *testing.T, text string) {
		actual, err := Parse(text, now)
		if expected, standardError := time.Parse(time.RFC3339, text); err == nil && standardError == nil {
			assert.True(t, expected.Equal(actual), "%q gave %s", text, actual)
		}
	})
}

func TestYesterdayIsTheCalendarDayAfterAChangeOfOffsetAtMidnight(t *testing.T) {
	havana, err := time.LoadLocation("America/Havana")
	require.NoError(t, err)
	// 00:00 to 01:00 on March 9 did not exist.
	parsed, err := Parse("yesterday 14:00 local", time.Date(2025, 3, 10, 0, 30, 0, 0, havana))
	require.NoError(t, err)
	require.Equal(t, "2025-03-09T18:00:00Z", parsed.UTC().Format(time.RFC3339))
}
