package timestamp

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// ErrMinutesOrMonths reports a unit that some programs read as minutes and others as months.
var ErrMinutesOrMonths = errors.New(
	"which could mean minutes or months; write min for minutes, such as 90min, or d for days, such as 365d")

var errInvalidDuration = errors.New("expected a duration such as 10s, 90min, 720h or 30d (the largest unit is w)")

var (
	monthUnitPattern = regexp.MustCompile(`\d ?M($|[ \d])`)
	// An m that follows hours or precedes seconds can only be minutes.
	ambiguousUnitPattern = regexp.MustCompile(`(^|[^hr\d. ] ?)[\d.]+ ?m($| ?[\d.]+ ?[hdw])`)
)

// ParseDuration accepts Go's syntax, days, weeks and units that are spelled out, as in "30d" or "90 minutes".
// Its error continues a sentence such as `expires_in is "1y", `.
func ParseDuration(text string) (time.Duration, error) {
	text = strings.Join(strings.Fields(text), " ")
	if duration, err := time.ParseDuration(text); err == nil {
		return duration, nil
	}
	if monthUnitPattern.MatchString(text) {
		return 0, ErrMinutesOrMonths
	}
	duration, err := sumTerms(strings.ToLower(text))
	if err != nil || text == "" {
		return 0, errInvalidDuration
	}
	return duration, nil
}

// ParseRetention is ParseDuration, except that it refuses "12m", which other backup tools read as a year.
func ParseRetention(text string) (time.Duration, error) {
	if ambiguousUnitPattern.MatchString(strings.Join(strings.Fields(text), " ")) {
		return 0, ErrMinutesOrMonths
	}
	return ParseDuration(text)
}

// sumTerms adds the lower-case terms of text, each of which is a number and a unit.
func sumTerms(text string) (sum time.Duration, err error) {
	for text != "" {
		match := termPattern.FindStringSubmatch(text)
		if match == nil || unitDurations[match[2]] == 0 {
			return 0, fmt.Errorf("has the invalid duration %q, expected up to 5 digits and one of ms, s, m, h, d or w", text)
		}
		count, _ := strconv.ParseFloat(match[1], 64) // The pattern admits only valid numbers.
		nanoseconds := count * float64(unitDurations[match[2]])
		if float64(sum)+nanoseconds >= math.MaxInt64 {
			return 0, fmt.Errorf("has the duration %q, which is out of range", text)
		}
		sum, text = sum+time.Duration(nanoseconds), text[len(match[0]):]
	}
	return sum, nil
}
