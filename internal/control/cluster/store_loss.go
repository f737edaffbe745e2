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

// rebuildDuration is how long after a loss in the store other nodes may still be rewriting their objects.
// An idle node notices a loss within a minute.
const rebuildDuration = 10 * time.Minute

// ReportStoreLoss records that the store has lost an object of this node, and so perhaps any other.
func (r *Router) ReportStoreLoss() { r.storeLossAt.Store(new(time.Now())) }

// RepairOwnRecord rewrites the copies of this node's record that the store has lost. The node must be registered.
func (m *Membership) RepairOwnRecord(ctx context.Context) (wasLost bool, err error) {
	_, err = register.Heal(ctx, m.store, getRecordKey(m.nodeID))
	if !isLost(err) {
		return false, err
	}
	slog.Warn("the store has lost this node's record, which is rewritten", "error", err)
	_, err = m.Register(ctx, func(*Record) {})
	return true, err
}

// mayHaveLostNames reports whether the store lacks this node's record now, or has recently lost an object of this node.
func (r *Router) mayHaveLostNames(ctx context.Context) bool {
	if lossAt := r.storeLossAt.Load(); lossAt != nil && time.Since(*lossAt) < rebuildDuration {
		return true
	}
	_, err := register.Read(ctx, r.membership.store, getRecordKey(r.membership.nodeID))
	return isLost(err)
}

func isLost(err error) bool { return errors.Is(err, objectstore.ErrNotFound) || failure.IsDamage(err) }

// FindOwnerDuringRebuild returns the node that serves a live tenant of name, if the store may have lost that name.
// Otherwise the store alone decides whether a name is in use, and it asks no node.
func (r *Router) FindOwnerDuringRebuild(ctx context.Context, name string) (_ Location, found bool) {
	if !r.mayHaveLostNames(ctx) {
		return Location{}, false
	}
	ctx, cancel := context.WithTimeout(ctx, watchProbeTimeout)
	defer cancel()
	answers := make(chan Location, 1)
	if r.askNodes(ctx, name, answers, cancel); len(answers) == 0 {
		return Location{}, false
	}
	return <-answers, true
}
