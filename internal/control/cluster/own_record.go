package cluster

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// RepairOwnRecord rewrites the copies of this node's record that the store has lost. The node must be registered.
func (m *Membership) RepairOwnRecord(ctx context.Context) (wasLost bool, err error) {
	_, err = register.Heal(ctx, m.store, getRecordKey(m.nodeID))
	if !IsLost(err) {
		return false, err
	}
	slog.Warn("the store has lost this node's record, which is rewritten", "error", err)
	_, err = m.Register(ctx, func(*Record) {})
	return true, err
}

// IsLost reports whether err shows an object to be absent or damaged.
func IsLost(err error) bool { return errors.Is(err, objectstore.ErrNotFound) || failure.IsDamage(err) }

// IsOwnRecordLost reports whether the store lacks this node's record now.
func (m *Membership) IsOwnRecordLost(ctx context.Context) bool {
	_, err := register.Read(ctx, m.store, getRecordKey(m.nodeID))
	return IsLost(err)
}

// IsStoreReadable sends a request, because an idle node does not notice an outage.
func (m *Membership) IsStoreReadable(ctx context.Context, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := m.store.Get(ctx, register.CopyKeys(getRecordKey(m.nodeID))[0])
	return err == nil || errors.Is(err, objectstore.ErrNotFound)
}
