package cluster

import (
	"context"
	"sync"
)

// ConnectUntil performs a handshake with each of nodes, and returns once isDone is true after one
// of them, all have ended, or watchProbeTimeout has passed. This node need not be registered.
func (m *Membership) ConnectUntil(ctx context.Context, nodes []string, isDone func() bool) {
	ctx, cancel := context.WithTimeout(ctx, watchProbeTimeout)
	defer cancel()
	var group sync.WaitGroup
	for _, node := range nodes {
		group.Go(func() {
			record, err := readRecord(ctx, m.store, node)
			if err == nil && !record.Removed && m.client.Connect(ctx, record.Address) == nil && isDone() {
				cancel()
			}
		})
	}
	group.Wait()
}
