// Package timestamp parses times as people type them, and refuses ambiguous ones.
package timestamp

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"time"
	_ "time/tzdata" // A server may have no time zone database.
)

const examples = `"2026-03-01T14:03:07Z", "2026-03-01 14:03:07 +01:00", "yesterday 14:03:07 UTC" or "10m ago"`

var (
	absolutePattern   = regexp.MustCompile(`^(\d{4}[-/]\d\d[-/]\d\d|today|yesterday)(?:t| at | )(\d\d?:\d\d)(:\d\d(?:[.,]\d{1,9})?)? ?(\D.*)?$`)
	timeOfDayPattern  = regexp.MustCompile(`^\d\d?:\d\d`)
	datePattern       = regexp.MustCompile(`^(\d{4}[-/]\d\d[-/]\d\d|today|yesterday)$`)
	yearLastPattern   = regexp.MustCompile(`^\d\d?[-/.]\d\d?[-/.]\d{2,4}`)
	offsetPattern     = regexp.MustCompile(`^(?:utc|gmt)?([+-])(0?\d|1[0-4])(?::?([0-5]\d))?(?: [a-z]{3,5})?$`)
	dayLastPattern    = regexp.MustCompile(`^(\d\d?:\S+(?: \S+)?) (today|yesterday)\b`)
	upperCaseMPattern = regexp.MustCompile(`\d ?M[ \d]`)
	// It admits no digits, because the sign in a name such as Etc/GMT+1 is inverted.
	zoneNamePattern = regexp.MustCompile(`^[A-Za-z]+(/[A-Za-z_-]+)+$`)
	termPattern     = regexp.MustCompile(`^(\d{1,5}(?:\.\d+)?) ?([a-z]+) ?`)
)

const week = 7 * 24 * time.Hour

var unitDurations = map[string]time.Duration{
	"ms": time.Millisecond,
	"s":  time.Second, "sec": time.Second, "secs": time.Second, "second": time.Second, "seconds": time.Second,
	"m": time.Minute, "min": time.Minute, "mins": time.Minute, "minute": time.Minute, "minutes": time.Minute,
	"h": time.Hour, "hr": time.Hour, "hrs": time.Hour, "hour": time.Hour, "hours": time.Hour,
	"d": 24 * time.Hour, "day": 24 * time.Hour, "days": 24 * time.Hour,
	"w": week, "week": week, "weeks": week,
}

// Parse returns the instant that text denotes. Relative forms count from now, and
// the zone "local" is the location of now.
func Parse(text string, now time.Time) (time.Time, error) {
	result, err := parseNormalized(strings.Join(strings.Fields(text), " "), now)
	if err != nil {
		return time.Time{}, fmt.Errorf("timestamp %q %w", text, err)
	}
	return result, nil
}

func parseNormalized(original string, now time.Time) (time.Time, error) {
	text := dayLastPattern.ReplaceAllString(strings.ToLower(original), "$2 $1")
	if age, found := strings.CutSuffix(text, " ago"); found {
		if upperCaseMPattern.MatchString(original) {
			return time.Time{}, errors.New("is ambiguous: M could mean minutes or months; write m for minutes, or d for days")
		}
		duration, err := sumTerms(age)
		return now.Add(-duration), err
	}
	if match := unixPattern.FindStringSubmatch(text); match != nil {
		return parseUnixSeconds(match[1], match[2], now)
	}
	if match := dateOutputPattern.FindStringSubmatch(text); match != nil {
		return parseDateOutput(match, original, now)
	}
	if timeOfDayPattern.MatchString(text) {
		text = "today " + text
	}
	if match := absolutePattern.FindStringSubmatch(text); match != nil {
		if match[3] == "" {
			match[3] = ":00"
		}
		return parseAbsolute(match[1], match[2]+match[3], restoreCase(match[4], original), now)
	}
	switch {
	case text == "now":
		return now, nil
	case datePattern.MatchString(text):
		return time.Time{}, fmt.Errorf("is ambiguous: it has no time of day; write %q", text+" 00:00:00 UTC")
	case yearLastPattern.MatchString(text):
		return time.Time{}, fmt.Errorf("is ambiguous: the order of day and month is unknown; use a form such as %s", examples)
	}
	return time.Time{}, fmt.Errorf("is not recognised; use a form such as %s", examples)
}

// restoreCase returns word as original spells it, or unchanged if it is not one word of original.
func restoreCase(word, original string) string {
	for candidate := range strings.FieldsSeq(original) {
		if strings.EqualFold(candidate, word) {
			return candidate
		}
	}
	return word
}

func parseAbsolute(date, clock, zone string, now time.Time) (time.Time, error) {
	location, err := parseZone(zone, now.Location())
	if err != nil {
		return time.Time{}, err
	}
	isToday := date == "today"
	switch date {
	case "today":
		date = now.In(location).Format(time.DateOnly)
	case "yesterday":
		// The current time of day may not have existed on that date in location.
		year, month, day := now.In(location).Date()
		date = time.Date(year, month, day-1, 0, 0, 0, 0, time.UTC).Format(time.DateOnly)
	}
	wallClock, err := time.Parse(time.DateTime, strings.ReplaceAll(date, "/", "-")+" "+clock)
	if err != nil {
		return time.Time{}, fmt.Errorf("is invalid: %w", err)
	}
	instant, err := resolveWallClock(wallClock, location)
	if err == nil && isToday && instant.After(now) {
		return time.Time{}, fmt.Errorf("is in the future: it is now %s in that zone; give the date, or write %q",
			now.In(location).Format(time.DateTime), "yesterday "+clock+" "+zone)
	}
	return instant, err
}

func parseZone(zone string, local *time.Location) (*time.Location, error) {
	const advice = `write UTC, an offset such as +01:00, a name such as Europe/Berlin, or "local"`
	switch strings.ToLower(zone) {
	case "z", "utc", "gmt":
		return time.UTC, nil
	case "local":
		return local, checkLocalZone(local)
	case "":
		return nil, fmt.Errorf("is ambiguous: it has no time zone; after the time %s", advice)
	}
	if zoneNamePattern.MatchString(zone) {
		location, err := time.LoadLocation(zone)
		if err != nil {
			return nil, fmt.Errorf("has the unknown time zone %q (names are case-sensitive); %s", zone, advice)
		}
		return location, nil
	}
	match := offsetPattern.FindStringSubmatch(strings.ToLower(zone))
	if match == nil {
		return nil, fmt.Errorf("is ambiguous: %q does not identify one UTC offset; after a 24-hour time %s", strings.ToUpper(zone), advice)
	}
	offset, err := time.ParseDuration(match[1] + match[2] + "h0" + match[3] + "m")
	return time.FixedZone("", int(offset.Seconds())), err
}

// checkLocalZone detects the silent fallback of time.Local to UTC when the zone that TZ names does not load.
func checkLocalZone(local *time.Location) error {
	name := strings.TrimPrefix(os.Getenv("TZ"), ":")
	if local != time.UTC && local.String() == "UTC" && name != "" && name != "UTC" {
		return fmt.Errorf("uses the local time zone, but TZ is %q, which is not a known time zone", name)
	}
	return nil
}

// resolveWallClock returns the one instant at which clocks in location show wallClock, given in UTC.
func resolveWallClock(wallClock time.Time, location *time.Location) (time.Time, error) {
	var instants []time.Time
	for _, dayCount := range []int{-1, 1} {
		_, offset := wallClock.AddDate(0, 0, dayCount).In(location).Zone()
		instant := wallClock.Add(-time.Duration(offset) * time.Second).In(location)
		if _, actual := instant.Zone(); actual == offset && (len(instants) == 0 || !instants[0].Equal(instant)) {
			instants = append(instants, instant)
		}
	}
	if len(instants) != 1 {
		return time.Time{}, fmt.Errorf("is ambiguous: it occurs %d times because of daylight saving time; give a UTC offset", len(instants))
	}
	return instants[0], nil
}
