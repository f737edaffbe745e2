package console

import (
	"net/http"
	"regexp"
	"strings"
	"time"
	_ "time/tzdata" // A server may have no time zone database.

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/timestamp"
)

var (
	dayLastPattern  = regexp.MustCompile(`(?i)^(\S+) +(today|yesterday)\b`)
	zonelessPattern = regexp.MustCompile(`(?i)(^|[ t])\d\d?:[\d:.,]+$`)
)

// serveTime converts the query parameters text and zone, an IANA name, to a point.
func serveTime(writer http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	instant, err := parsePastTime(query.Get("text"), query.Get("zone"), time.Now())
	if err != nil {
		writeError(writer, err)
		return
	}
	writeJSON(writer, http.StatusOK, adminapi.Point{Timestamp: &instant})
}

// parsePastTime reads text in zoneName unless text has its own zone.
func parsePastTime(text, zoneName string, now time.Time) (time.Time, error) {
	location, err := time.LoadLocation(zoneName)
	if err != nil || zoneName == "" {
		return time.Time{}, failure.Errorf(failure.InvalidRequest, "time zone %.100q is unknown", zoneName)
	}
	text = dayLastPattern.ReplaceAllString(strings.TrimSpace(text), "$2 $1")
	if zonelessPattern.MatchString(text) {
		text += " local"
	}
	instant, err := timestamp.Parse(text, now.In(location))
	if err != nil {
		return time.Time{}, failure.Errorf(failure.InvalidRequest, "%w", err)
	}
	if instant.After(now) {
		return time.Time{}, failure.Errorf(failure.InvalidRequest, "this time is in the future; it is now %s in %s",
			now.In(location).Format(time.DateTime), zoneName)
	}
	return instant.UTC(), nil
}
