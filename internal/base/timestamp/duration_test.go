package timestamp_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/timestamp"
)

func TestParseRetention(t *testing.T) {
	const day = 24 * time.Hour
	for text, expected := range map[string]time.Duration{
		"30d": 30 * day, "30 Days": 30 * day, " 2w ": 14 * day, "1d12h": 36 * time.Hour, "720h0m0s": 30 * day,
		"12min": 12 * time.Minute, "12m0s": 12 * time.Minute, "1h30m": 90 * time.Minute, "1h 30m": 90 * time.Minute,
		"1500ms": 1500 * time.Millisecond,
	} {
		actual, err := timestamp.ParseRetention(text)
		require.NoError(t, err, text)
		require.Equal(t, expected, actual, text)
	}
	for _, text := range []string{"12m", "12M", "12 m", "+12m", "1.5m", "1m15d", "5m3h", "15d1m", "1y6m"} {
		_, err := timestamp.ParseRetention(text)
		require.ErrorIs(t, err, timestamp.ErrMinutesOrMonths, text)
	}
	for _, text := range []string{"", "30", "1y", "12 months", "1,5d", "P30D", "15000w15000w"} {
		_, err := timestamp.ParseRetention(text)
		require.ErrorContains(t, err, "expected a duration", text)
	}
}
