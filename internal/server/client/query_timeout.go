package client

import "time"

// QueryTimeoutHeader replaces the setting query_timeout for the statements of one request.
const QueryTimeoutHeader = "Bilberry-Query-Timeout"

// WithQueryTimeout returns a Client whose SQL statements may each run for timeout. It needs the admin token.
func (c *Client) WithQueryTimeout(timeout time.Duration) *Client {
	changed := *c
	changed.queryTimeout = timeout.String()
	return &changed
}
