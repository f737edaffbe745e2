package objectstore

import (
	"context"
	"net"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
)

const (
	dialInterval = 2 * time.Millisecond
	maxDialDelay = 20 * time.Millisecond
)

// paceDials spreads a burst of dials over maxDialDelay. A request that waits takes the first connection to become
// idle, and its dial ends with it. So short requests share a few connections, and long ones each get their own.
func paceDials(dial dialFunc) dialFunc {
	var mutex sync.Mutex
	var nextDialTime time.Time
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		mutex.Lock()
		delay := min(max(0, time.Until(nextDialTime)), maxDialDelay)
		nextDialTime = time.Now().Add(delay + dialInterval)
		mutex.Unlock()
		if !contextutil.Sleep(ctx, delay) {
			return nil, ctx.Err()
		}
		return dial(ctx, network, address)
	}
}
