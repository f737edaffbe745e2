package cluster

import "context"

// RefreshNode makes ListRecords include node, an id that a user supplied, if it is registered and not removed now.
// A cached listing may precede its registration, and a cached removal its return.
func (m *Membership) RefreshNode(ctx context.Context, node string) {
	if known := m.GetMember(node); !known.ReadAt.IsZero() && !known.Record.Removed {
		return
	}
	if record, err := m.FindNode(ctx, node); err == nil && record.URL != "" {
		m.CacheRecord(record)
	}
}
