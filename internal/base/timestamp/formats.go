package timestamp

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// unixSecondsDigitCount is the length of a Unix time between 2001 and 2286.
const unixSecondsDigitCount = 10

var (
	unixPattern = regexp.MustCompile(`^@?(\d+)(?:\.(\d{1,9}))?$`)
	// The groups are the weekday, the month and day in either order, a year, the time, AM or PM, and the zone with a
	// year on either side. That covers date(1) in the C and English locales, date -R, HTTP dates and git log.
	dateOutputPattern = regexp.MustCompile(`^(mon|tue|wed|thu|fri|sat|sun),? ([a-z]{3} \d\d?|\d\d? [a-z]{3})( \d{4})? ` +
		`(\d\d?:\d\d:\d\d(?:\.\d{1,9})?)( [ap]m)?( \d{4})?( [a-z+-]\S*)?( \d{4})?$`)
)

// abbreviationOffsets has the abbreviations that the time zone database uses for only one offset, which excludes CDT,
// CST, IST and PST. They apply only to the output of date(1), because people also write CET or EST in summer.
var abbreviationOffsets = map[string]string{
	"wet": "+0", "west": "+1", "bst": "+1", "cet": "+1", "cest": "+2", "eet": "+2", "eest": "+3", "msk": "+3",
	"wat": "+1", "cat": "+2", "sast": "+2", "eat": "+3", "idt": "+3", "pkt": "+5",
	"wib": "+7", "wita": "+8", "wit": "+9", "hkt": "+8", "jst": "+9", "kst": "+9",
	"awst": "+8", "acst": "+9:30", "acdt": "+10:30", "aest": "+10", "aedt": "+11", "nzst": "+12", "nzdt": "+13",
	"nst": "-3:30", "ndt": "-2:30", "ast": "-4", "adt": "-3", "est": "-5", "edt": "-4", "mst": "-7", "mdt": "-6",
	"pdt": "-7", "akst": "-9", "akdt": "-8", "hst": "-10", "hdt": "-9",
}

func parseUnixSeconds(digits, fraction string, now time.Time) (time.Time, error) {
	switch extraDigitCount := len(digits) - unixSecondsDigitCount; extraDigitCount {
	case 0:
	case 3, 6, 9:
		unit := map[int]string{3: "milliseconds", 6: "microseconds", 9: "nanoseconds"}[extraDigitCount]
		return time.Time{}, fmt.Errorf("has %d digits, but Unix seconds have %d; if it is in %s, write %s.%s",
			len(digits), unixSecondsDigitCount, unit, digits[:unixSecondsDigitCount], digits[unixSecondsDigitCount:])
	default:
		return time.Time{}, fmt.Errorf("is ambiguous: Unix seconds have %d digits; use a form such as %s",
			unixSecondsDigitCount, examples)
	}
	// The pattern admits only valid numbers.
	seconds, _ := strconv.ParseInt(digits, 10, 64)
	nanoseconds, _ := strconv.ParseInt((fraction + "000000000")[:9], 10, 64)
	instant := time.Unix(seconds, nanoseconds).UTC()
	// This catches a date and hour without separators, such as 2026030114.
	if instant.After(now.AddDate(0, 0, 1)) {
		return time.Time{}, fmt.Errorf("is in the future: as Unix seconds it is %s; use a form such as %s",
			instant.Format(time.RFC3339), examples)
	}
	return instant, nil
}

// parseDateOutput converts a match of dateOutputPattern. original is the text before conversion to lower case.
func parseDateOutput(match []string, original string, now time.Time) (time.Time, error) {
	weekday, monthAndDay, clock, meridiem := match[1], match[2], match[4], strings.ToUpper(match[5])
	year, zone := match[3]+match[6]+match[8], strings.TrimSpace(match[7])
	if len(year) != len(" 2006") {
		return time.Time{}, errors.New("is ambiguous: it must have one year")
	}
	dateLayout, clockLayout := "Jan 2 2006 ", time.TimeOnly
	if monthAndDay[0] <= '9' {
		dateLayout = "2 Jan 2006 "
	}
	if meridiem != "" {
		clockLayout = "3:04:05 PM"
	}
	wallClock, err := time.Parse(dateLayout+clockLayout, monthAndDay+year+" "+clock+meridiem)
	if err != nil {
		return time.Time{}, fmt.Errorf("is invalid: %w", err)
	}
	if !strings.EqualFold(wallClock.Format("Mon"), weekday) {
		return time.Time{}, fmt.Errorf("is ambiguous: %s is a %s; correct the date or the weekday",
			wallClock.Format(time.DateOnly), wallClock.Weekday())
	}
	location, err := parseZone(cmp.Or(abbreviationOffsets[zone], restoreCase(zone, original)), now.Location())
	if err != nil {
		return time.Time{}, err
	}
	return resolveWallClock(wallClock, location)
}
