package gateway

import (
	"cmp"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
)

const (
	defaultPageLimit = 100
	maxPageLimit     = 1000
)

// parseQuery refuses unknown parameters, because a mistyped point would select the latest state.
func (c *Call) parseQuery() (err error) {
	if c.Request.URL.RawQuery == "" {
		return nil
	}
	if c.Endpoint.isSQL() {
		return c.CheckSQLQuery()
	}
	if c.Query, err = url.ParseQuery(c.Request.URL.RawQuery); err != nil {
		return failure.Errorf(failure.InvalidRequest, "the query string is invalid: %w", err)
	}
	for name, values := range c.Query {
		if !slices.Contains(c.Endpoint.Query, name) {
			accepted := cmp.Or(strings.Join(c.Endpoint.Query, ", "), "none")
			return failure.Errorf(failure.InvalidRequest, "unknown query parameter %.100q; this call accepts %s", name, accepted)
		}
		if len(values) > 1 {
			return failure.Errorf(failure.InvalidRequest, "query parameter %s is given %d times", name, len(values))
		}
	}
	return nil
}

// driverOptions are the options in a driver's URL whose value can start with a digit.
var driverOptions = []string{
	"authtoken", "auth_token", "jwt", "tls", "secure", "timeout", "uri", "check_same_thread", "detect_types", "cached_statements",
}

// CheckSQLQuery refuses the parameters that select a state on other routes, and any
// whose value may be a txid or a time. Drivers may pass on others from their URL.
func (c *Call) CheckSQLQuery() error {
	// url.ParseQuery would drop a pair whose value is malformed.
	for pair := range strings.SplitSeq(strings.ReplaceAll(c.Request.URL.RawQuery, ";", "&"), "&") {
		if decoded, err := url.QueryUnescape(pair); err == nil {
			pair = decoded
		}
		name, value, _ := strings.Cut(pair, "=")
		name, _ = url.QueryUnescape(name) // A malformed name is judged by its value.
		mayBePoint := value != "" && value[0] >= '0' && value[0] <= '9' && !slices.Contains(driverOptions, strings.ToLower(name))
		if mayBePoint || slices.Contains([]string{"txid", "timestamp", "mark", "expected_id"}, strings.ToLower(name)) {
			return failure.Errorf(failure.InvalidRequest,
				"query parameter %q does not apply to SQL; to read a past point, use the path /db/NAME@POINT/", name)
		}
	}
	return nil
}

// NewParameterError returns the refusal of the query parameter name.
func (c *Call) NewParameterError(name, expected string) error {
	return failure.Errorf(failure.InvalidRequest, "query parameter %s is %.100q, expected %s", name, c.Query.Get(name), expected)
}

// GetBoolParameter returns false for an absent parameter.
func (c *Call) GetBoolParameter(name string) (bool, error) {
	if !c.Query.Has(name) {
		return false, nil
	}
	value, err := strconv.ParseBool(c.Query.Get(name))
	if err != nil {
		return false, c.NewParameterError(name, "true or false")
	}
	return value, nil
}

// GetLimitParameter returns the page size of a listing.
func (c *Call) GetLimitParameter() (int, error) { return c.GetLimitParameterUpTo(maxPageLimit) }

// GetLimitParameterUpTo is GetLimitParameter for pages of up to maxLimit items.
func (c *Call) GetLimitParameterUpTo(maxLimit int) (int, error) {
	if !c.Query.Has("limit") {
		return defaultPageLimit, nil
	}
	limit, err := strconv.Atoi(c.Query.Get("limit"))
	if err != nil || limit < 1 || limit > maxLimit {
		return 0, c.NewParameterError("limit", "an integer from 1 to "+strconv.Itoa(maxLimit))
	}
	return limit, nil
}

// GetPointParameter returns the point that txid, timestamp or mark selects, or the latest one.
func (c *Call) GetPointParameter() (chain.Point, error) {
	return c.GetNamedPointParameter("txid", "timestamp", "mark")
}

// GetNamedPointParameter is GetPointParameter for parameters with other names.
func (c *Call) GetNamedPointParameter(txidName, timeName, markName string) (chain.Point, error) {
	var point adminapi.Point
	if c.Query.Has(txidName) {
		txid, err := strconv.ParseUint(c.Query.Get(txidName), 10, 64)
		if err != nil {
			return chain.Point{}, c.NewParameterError(txidName, "a non-negative integer")
		}
		point.Txid = new(chain.Txid(txid))
	}
	if c.Query.Has(timeName) {
		timestamp, err := time.Parse(time.RFC3339Nano, c.Query.Get(timeName))
		if err != nil {
			return chain.Point{}, c.NewParameterError(timeName, ExpectedTime+", with a plus sign encoded as %2B")
		}
		point.Timestamp = &timestamp
	}
	if point.Mark = c.Query.Get(markName); point.Mark == "" && c.Query.Has(markName) {
		return chain.Point{}, c.NewParameterError(markName, "the name of a mark")
	}
	if point.Txid != nil && point.Timestamp != nil || point.Mark != "" && (point.Txid != nil || point.Timestamp != nil) {
		return chain.Point{}, failure.Errorf(failure.InvalidRequest, "%s, %s and %s are mutually exclusive", txidName, timeName, markName)
	}
	return point.ToChain()
}
