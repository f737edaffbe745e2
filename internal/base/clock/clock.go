// Package clock is a node's source of wall time. Intervals are measured with package time instead.
package clock

import "bilberry.dev/bilberry/internal/base/chain"

// Clock returns the wall time of one node. The nil Clock is the system clock.
type Clock func() chain.Time

// Now returns the current time.
func (c Clock) Now() chain.Time {
	if c == nil {
		return chain.Now()
	}
	return c()
}
