// Package listing finds live tenants in the memory of their owners, without the store.
package listing

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
)

// maxSearchLength is that of a name.
const maxSearchLength = 128

// LagThresholdSeconds is the lag above which a tenant has the state "lagging".
const LagThresholdSeconds = 2

var (
	// States lists the values of adminapi.TenantQuery.State.
	States = []string{"protected", "unprotected", "lagging", "fork"}
	// Orders lists the values of adminapi.TenantQuery.Sort.
	Orders = []string{"name", "lag", "size"}
)

// position is the index of a tenant in an order: by descending Value, and then by Name. The zero value precedes all.
type position struct {
	Value float64 `json:"value,omitempty"`
	Name  string  `json:"name,omitempty"`
}

func (p position) compare(other position) int {
	if p.Name == "" || other.Name == "" {
		return cmp.Compare(len(p.Name), len(other.Name))
	}
	return cmp.Or(cmp.Compare(other.Value, p.Value), cmp.Compare(p.Name, other.Name))
}

// query is a validated adminapi.TenantQuery.
type query struct {
	adminapi.TenantQuery
	// LastName, if not empty, excludes the names after it.
	LastName string `json:"last_name,omitempty"`
}

func newQuery(raw adminapi.TenantQuery) (query, error) {
	switch raw.Sort = cmp.Or(raw.Sort, Orders[0]); {
	case !slices.Contains(Orders, raw.Sort):
		return query{}, failure.Errorf(failure.InvalidRequest, "sort is %.40q, expected one of %q", raw.Sort, Orders)
	case raw.State != "" && !slices.Contains(States, raw.State):
		return query{}, failure.Errorf(failure.InvalidRequest, "state is %.40q, expected one of %q", raw.State, States)
	case len(raw.Search) > maxSearchLength || len(raw.Prefix) > maxSearchLength:
		return query{}, failure.Errorf(failure.InvalidRequest, "search and prefix have at most %d bytes", maxSearchLength)
	}
	// A name is ASCII. Unicode's rules would make the Kelvin sign match a "k".
	raw.Search = strings.Map(func(letter rune) rune {
		if letter > unicode.MaxASCII {
			return letter
		}
		return unicode.ToLower(letter)
	}, raw.Search)
	return query{TenantQuery: raw}, nil
}

func (q query) matchesName(name string) bool {
	return strings.HasPrefix(name, q.Prefix) && (q.LastName == "" || name <= q.LastName) &&
		(q.Search == "" || strings.Contains(strings.ToLower(name), q.Search))
}

func (q query) matchesState(entry adminapi.TenantEntry) bool {
	switch q.State {
	case "protected":
		return entry.Protected
	case "unprotected":
		return !entry.Protected
	case "lagging":
		return entry.LagSeconds > LagThresholdSeconds
	case "fork":
		return entry.ForkedFrom != nil
	}
	return true
}

func (q query) getPosition(entry adminapi.TenantEntry) position {
	switch q.Sort {
	case "lag":
		return position{entry.LagSeconds, entry.Name}
	case "size":
		return position{float64(entry.SizeBytes), entry.Name}
	}
	return position{Name: entry.Name}
}

func (q query) sortEntries(entries []adminapi.TenantEntry) {
	slices.SortFunc(entries, func(a, b adminapi.TenantEntry) int { return q.getPosition(a).compare(q.getPosition(b)) })
}

// formatCursor includes the order, so that the cursor of another listing is refused.
func (q query) formatCursor(last position) string {
	return q.Sort + ":" + strconv.FormatFloat(last.Value, 'f', -1, 64) + ":" + last.Name
}

func (q query) parseCursor(cursor string) (position, error) {
	if cursor == "" {
		return position{}, nil
	}
	rest, hasOrder := strings.CutPrefix(cursor, q.Sort+":")
	number, name, _ := strings.Cut(rest, ":")
	value, err := strconv.ParseFloat(number, 64)
	isValidValue := err == nil && value >= 0 && !math.IsInf(value, 0) && (value == 0 || q.Sort != "name")
	if !hasOrder || !isValidValue || name == "" || len(name) > maxSearchLength {
		return position{}, failure.Errorf(failure.InvalidRequest,
			"cursor is %.40q, expected the next_cursor of a listing with sort=%s", cursor, q.Sort)
	}
	return position{value, name}, nil
}
