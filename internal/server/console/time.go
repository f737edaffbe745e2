package console

import (
	"cmp"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/timestamp"
)

var (
	dayLastPattern  = regexp.MustCompile(`(?i)^(\S+) +(today|yesterday)\b`)
	zonelessPattern = regexp.MustCompile(`(?i)(^|[ t])\d\d?:[\d:.,]+$`)
	// twelveHourPattern has the text before the hour, the hour, the rest of the time, and "a" or "p".
	twelveHourPattern = regexp.MustCompile(`(?i)(^|\s)(\d\d?)(:[\d:.,]+)?\s*([ap])\.?m\b\.?`)
	localPattern      = regexp.MustCompile(`(?i)local\b`)
)

// parsedTime is the reply of serveTime.
type parsedTime struct {
	Timestamp time.Time `json:"timestamp"`
	// IsLocal is set if the text is a wall clock time in the page's zone.
	IsLocal bool `json:"local"`
}

// serveTime parses the query parameter text. The browser's zone rules may differ from the node's, so the page
// sends its zone's current offset, and applies its own rules to a local time.
func serveTime(writer http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	instant, err := parsePastTime(query.Get("text"), query.Get("offset"), time.Now())
	if err != nil {
		writeError(writer, err)
		return
	}
	writeJSON(writer, http.StatusOK, parsedTime{instant, localPattern.MatchString(normalizeTimeText(query.Get("text")))})
}

// normalizeTimeText gives a time of day without a zone the zone "local".
func normalizeTimeText(text string) string {
	text = strings.Join(strings.Fields(text), " ") // Some systems put a narrow no-break space before "PM".
	text = dayLastPattern.ReplaceAllString(twelveHourPattern.ReplaceAllStringFunc(text, convertTo24Hours), "$2 $1")
	if zonelessPattern.MatchString(text) {
		text += " local"
	}
	return text
}

// convertTo24Hours converts a match of twelveHourPattern. It keeps one whose hour is not 1 to 12.
func convertTo24Hours(clock string) string {
	match := twelveHourPattern.FindStringSubmatch(clock)
	hour, _ := strconv.Atoi(match[2]) // The pattern admits only digits.
	if hour < 1 || hour > 12 {
		return clock
	}
	if hour %= 12; strings.EqualFold(match[4], "p") {
		hour += 12
	}
	return fmt.Sprintf("%s%02d%s", match[1], hour, cmp.Or(match[3], ":00"))
}

// parseOffset accepts an offset such as +01:00.
func parseOffset(offset string) (*time.Location, error) {
	parsed, err := time.Parse("-07:00", offset)
	_, seconds := parsed.Zone()
	return time.FixedZone(offset, seconds), err
}

// parsePastTime reads text at offset unless text has its own zone.
func parsePastTime(text, offset string, now time.Time) (time.Time, error) {
	location, err := parseOffset(offset)
	if err != nil {
		return time.Time{}, failure.Errorf(failure.InvalidRequest, "offset is %.100q, expected one such as +01:00", offset)
	}
	text = normalizeTimeText(text)
	if clock := twelveHourPattern.FindString(text); clock != "" {
		return time.Time{}, failure.Errorf(failure.InvalidRequest, "the hour of %q must be 1 to 12", strings.TrimSpace(clock))
	}
	instant, err := timestamp.Parse(text, now.In(location))
	if err != nil {
		return time.Time{}, failure.Errorf(failure.InvalidRequest, "%w", err)
	}
	if instant.After(now) {
		return time.Time{}, failure.Errorf(failure.InvalidRequest, "this time is in the future; it is now %s in %s",
			now.In(location).Format(time.DateTime), offset)
	}
	return instant.UTC(), nil
}
