package timestamp

import (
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
		"now":                            "2026-03-01T23:30:00Z",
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
		"1772373787":                 "not recognised",
		"":                           "not recognised",
	} {
		_, err := Parse(text, getReferenceTime(t))
		assert.ErrorContains(t, err, expected, text)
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
