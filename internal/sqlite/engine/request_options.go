package engine

import (
	"context"
	"time"
)

type queryTimeoutKey struct{}

// WithQueryTimeout returns a context whose statements have timeout in place of Limits.QueryTimeout.
// Their run time does not count against the lifetime of their transaction.
func WithQueryTimeout(ctx context.Context, timeout time.Duration) context.Context {
	return context.WithValue(ctx, queryTimeoutKey{}, timeout)
}

// selectQueryTimeout returns the timeout of a statement that runs under ctx.
func (d *Database) selectQueryTimeout(ctx context.Context) (timeout time.Duration, isOverridden bool) {
	if timeout, isOverridden = ctx.Value(queryTimeoutKey{}).(time.Duration); isOverridden {
		return timeout, true
	}
	return d.options.Limits.QueryTimeout, false
}

// excludeFromLifetime postpones the end of the open transaction by the time since startTime.
func (s *Session) excludeFromLifetime(startTime time.Time) {
	if s.transaction.isOpen {
		s.transaction.deadline = s.transaction.deadline.Add(time.Since(startTime))
	}
}

type urgentCommitsKey struct{}

// WithUrgentCommits returns a context that tells the Gate not to delay commits in order to group them.
func WithUrgentCommits(ctx context.Context) context.Context {
	return context.WithValue(ctx, urgentCommitsKey{}, true)
}

// HasUrgentCommits reports whether ctx derives from WithUrgentCommits.
func HasUrgentCommits(ctx context.Context) bool { return ctx.Value(urgentCommitsKey{}) != nil }
