package console

import (
	"net/http"
	"regexp"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/timestamp"
)

var (
	dayLastPattern  = regexp.MustCompile(`(?i)^(\S+) +(today|yesterday)\b`)
	zonelessPattern = regexp.MustCompile(`(?i)(^|[ t])\d\d?:[\d:.,]+$`)
	localPattern    = regexp.MustCompile(`(?i)local\b`)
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
	text = dayLastPattern.ReplaceAllString(strings.TrimSpace(text), "$2 $1")
	if zonelessPattern.MatchString(text) {
		text += " local"
	}
	return text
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
	instant, err := timestamp.Parse(normalizeTimeText(text), now.In(location))
	if err != nil {
		return time.Time{}, failure.Errorf(failure.InvalidRequest, "%w", err)
	}
	if instant.After(now) {
		return time.Time{}, failure.Errorf(failure.InvalidRequest, "this time is in the future; it is now %s in %s",
			now.In(location).Format(time.DateTime), offset)
	}
	return instant.UTC(), nil
}
