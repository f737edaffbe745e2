package tokenlist

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/task"
)

const (
	// LeaseDuration is how long a node accepts a token after the start of a read that listed it.
	// A revocation waits that long. Only a node that cannot read the list accepts the token for longer.
	LeaseDuration = 5 * time.Second
	// IdleInterval is the time between two reads of a list that no request needs. It bounds
	// the age of the list with which a node that has missed a revocation enters a store outage.
	IdleInterval = time.Minute
	// renewalAge starts the next read early enough that no request waits for it.
	renewalAge  = LeaseDuration - time.Second
	readTimeout = 3 * time.Second
)

// Cache checks tokens against a recent copy of the list. It is safe for concurrent use.
type Cache struct {
	// ReadList is Registry.Read, and must end with the Cache's user. HasList is Registry.HasList.
	ReadList func(timeout time.Duration) ([]Entry, error)
	HasList  func() bool

	reads singleflight.Group
	mutex sync.Mutex
	ids   map[string]bool
	// readAt is the start of the last read that succeeded, and isFailing is set if a later one has failed.
	readAt    time.Time
	isFailing bool
}

// renewList returns the start time of its read.
func (c *Cache) renewList() (any, error) {
	startTime := time.Now()
	tokens, err := c.ReadList(readTimeout)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isFailing = err != nil; err == nil {
		c.ids, c.readAt = map[string]bool{}, startTime
		for _, token := range tokens {
			c.ids[token.ID] = true
		}
	}
	return startTime, err
}

// Renew returns the result of a read that starts after the call.
func (c *Cache) Renew(ctx context.Context) error {
	for callTime := time.Now(); ; {
		select {
		case result := <-c.reads.DoChan("", c.renewList):
			if startTime, _ := result.Val.(time.Time); !startTime.Before(callTime) {
				return result.Err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// RenewWhileIdle keeps a list that the node has seen from getting older than IdleInterval, until ctx ends.
func (c *Cache) RenewWhileIdle(ctx context.Context) {
	for range task.Repeat(ctx, "token list renewal", IdleInterval) {
		if c.HasList() {
			_ = c.Renew(ctx) // The next interval or request repeats it.
		}
	}
}

// CheckToken refuses the token id unless it is listed.
func (c *Cache) CheckToken(ctx context.Context, id string) error {
	for startTime := time.Now(); ; {
		c.mutex.Lock()
		isListed, readAt, isFailing := c.ids[id], c.readAt, c.isFailing
		c.mutex.Unlock()
		age := startTime.Sub(readAt)
		if !isListed && age <= 0 {
			return failure.Errorf(failure.Unauthorized, "token %s is revoked", id)
		} else if isListed && age < renewalAge {
			return nil
		}
		finished := c.reads.DoChan("", c.renewList)
		if isListed && (age < LeaseDuration || isFailing) {
			return nil
		}
		select {
		case result := <-finished:
			if result.Err != nil && !isListed {
				return failure.Errorf(failure.Unavailable, "read the list of agent and staff tokens: %s", result.Err.Error())
			}
		case <-ctx.Done():
			return failure.Errorf(failure.Unavailable, "read the list of agent and staff tokens: %w", ctx.Err())
		}
	}
}
