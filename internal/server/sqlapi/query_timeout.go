package sqlapi

import (
	"context"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/server/gateway"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

// maxQueryTimeout bounds how long a forgotten statement can hold a tenant's write lock.
const maxQueryTimeout = 7 * 24 * time.Hour

// applyQueryTimeout returns ctx with the timeout that an administrator has asked for, if any.
func applyQueryTimeout(ctx context.Context, c *gateway.Call) (context.Context, error) {
	value := c.Request.Header.Get(client.QueryTimeoutHeader)
	if value == "" {
		return ctx, nil
	}
	if !c.Identity.GetRole().Includes(adminapi.RoleAdmin) {
		return nil, failure.Errorf(failure.Forbidden, "the header %s needs the admin token or the role admin", client.QueryTimeoutHeader)
	}
	timeout, err := time.ParseDuration(value)
	if err != nil || timeout <= 0 || timeout > maxQueryTimeout {
		return nil, failure.Errorf(failure.InvalidRequest,
			"the header %s is %.100q, expected a positive duration of at most %gh, such as 90m",
			client.QueryTimeoutHeader, value, maxQueryTimeout.Hours())
	}
	return engine.WithQueryTimeout(ctx, timeout), nil
}
