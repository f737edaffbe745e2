package tenant

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/format/manifest"
)

const (
	// caughtUpDuration is the length of a catch-up round below which requests are paused for the last one.
	caughtUpDuration = 700 * time.Millisecond
	maxCatchUpRounds = 10
	drainConcurrency = 16
)

type attachRequest struct {
	Tenant chain.TenantID
	Owner  manifest.Ownership
}

// Move makes node the tenant's owner. That node catches up from the backup
// first, so the pause of requests does not depend on the database's size.
func (t *Tenant) Move(ctx context.Context, node string) (err error) {
	manager := t.manager
	if node == manager.Config.NodeID {
		return t.confirmOwnership(ctx)
	}
	if _, err := manager.Membership.FindNode(ctx, node); err != nil {
		return err
	}
	if err := t.beginChange(); err != nil {
		return err
	}
	defer t.endChange()
	// The target restores no database for a deleted tenant, so it would not notice the damage.
	if current := t.getBackup().Manifest(); current.IsDeleted() && current.Hold != nil && !current.IsUnrepairable() {
		return failure.Errorf(failure.Conflict, "the repair of the deleted tenant %q needs the files on node %s until its snapshot is committed", t.name, manager.Config.NodeID)
	}
	defer func() {
		if failure.IsDamage(err) {
			t.getBackup().ReportRestoreDamage()
		}
	}()
	target, err := t.catchUpTarget(ctx, node)
	if err != nil {
		return fmt.Errorf("copy tenant %q to node %s: %w", t.name, node, err)
	}
	if err := t.transferOwnership(ctx, target); err != nil {
		return err
	}
	// The move is committed. If this call fails, the first request opens the tenant.
	_, _ = cluster.Call(ctx, manager.Membership, node, openMethod, t.id)
	return nil
}

func (t *Tenant) catchUpTarget(ctx context.Context, node string) (target chain.StreamID, err error) {
	if err := errors.Join(t.waitUntilResumed(ctx), t.publishTail(ctx)); err != nil {
		return target, err
	}
	for range maxCatchUpRounds {
		startTime := time.Now()
		target, err = cluster.Call(ctx, t.manager.Membership, node, copyMethod, t.id)
		if err != nil || time.Since(startTime) < caughtUpDuration {
			break
		}
	}
	return target, err
}

// transferOwnership ends the tenant's transactions in this stream, publishes them, and commits target as the owner.
func (t *Tenant) transferOwnership(ctx context.Context, target chain.StreamID) error {
	detached, err := t.detach(ctx)
	if err != nil {
		return err
	}
	owner := manifest.Ownership{Stream: target, Epoch: detached.Epoch + 1, Start: detached.Start, ClosedTime: detached.ClosedTime}
	attachCtx, cancel := context.WithTimeout(ctx, resumeTimeout)
	defer cancel()
	if _, err := cluster.Call(attachCtx, t.manager.Membership, target.Node, attachMethod, attachRequest{t.id, owner}); err != nil {
		return errors.Join(err, t.reattach(detached))
	}
	err = t.commitChange(func(next *manifest.Manifest) { setOwner(next, owner) })
	if t.getBackup().Manifest().Owner == owner {
		err = nil // An attempt without a response took effect.
	}
	t.unload(err)
	return markPartialEffect(err)
}

// copyForMove brings the local files of id to its published position.
func (m *Manager) copyForMove(ctx context.Context, id chain.TenantID) (chain.StreamID, error) {
	if m.Membership.Self().Draining {
		return chain.StreamID{}, failure.Errorf(failure.Conflict, "node %s is draining and accepts no tenant until it restarts", m.Config.NodeID)
	}
	return m.Stream.ID(), m.runIncomingMoveStep(ctx, id, func(ctx context.Context) error {
		reader, err := restore.Open(ctx, m.Store, id)
		if err != nil || reader.Manifest().IsDeleted() {
			return err
		}
		head, _, err := reader.Head(ctx)
		if err != nil {
			return err
		}
		return m.copyFromBackup(ctx, reader, head)
	})
}

// attachForMove records the tenant in this node's stream before its manifest names that stream.
// It completes the local files first, because the former owner deletes its own after the handoff.
func (m *Manager) attachForMove(ctx context.Context, request attachRequest) (struct{}, error) {
	owner := request.Owner
	if owner.Stream != m.Stream.ID() {
		return struct{}{}, failure.Errorf(failure.Unavailable, "node %s now writes stream %s, expected %s", m.Config.NodeID, m.Stream.ID(), owner.Stream)
	}
	return struct{}{}, m.runIncomingMoveStep(ctx, request.Tenant, func(ctx context.Context) error {
		// A delayed request must not follow the attachment of a later attempt or move.
		log := m.Log.OpenTenant(request.Tenant)
		if tail := m.Stream.Tail(request.Tenant); max(tail.OwnershipEpoch, log.OwnershipEpoch()) > owner.Epoch ||
			max(tail.Head.Txid, log.Head().Txid) > owner.Start.Txid {
			return failure.Errorf(failure.Conflict, "tenant %s has advanced beyond ownership epoch %d at txid %d", request.Tenant, owner.Epoch, owner.Start.Txid)
		}
		reader, err := restore.Open(ctx, m.Store, request.Tenant)
		if err == nil && !reader.Manifest().IsDeleted() {
			err = m.copyFromBackup(ctx, reader, owner.Start)
		}
		if err != nil {
			return err
		}
		return log.Attach(ctx, owner.Epoch, owner.Start, owner.ClosedTime)
	})
}

func (m *Manager) runIncomingMoveStep(ctx context.Context, id chain.TenantID, step func(context.Context) error) error {
	return m.withTenantLock(ctx, id, func(ctx context.Context) error {
		if m.findByID(id) != nil {
			return failure.Errorf(failure.Conflict, "node %s already serves tenant %s", m.Config.NodeID, id)
		}
		m.cleanups.Delete(id)
		defer m.scheduleCleanup(id)
		return step(ctx)
	})
}

func (m *Manager) openAfterMove(ctx context.Context, id chain.TenantID) (struct{}, error) {
	tenant, err := m.Load(ctx, id)
	if err == nil && !tenant.Deleted() {
		err = tenant.openDatabase(ctx)
	}
	return struct{}{}, err
}

// Drain stops placement on this node until it restarts, and moves all its tenants to other nodes.
func (m *Manager) Drain(ctx context.Context) (movedCount int, err error) {
	if !m.loaded.Load() {
		return 0, failure.Errorf(failure.Unavailable, "node %s is still loading its tenants", m.Config.NodeID)
	}
	if _, err := m.Membership.Register(ctx, func(record *cluster.Record) { record.Draining = true }); err != nil {
		return 0, err
	}
	var moved atomic.Int64
	var group errgroup.Group
	group.SetLimit(drainConcurrency)
	for _, tenant := range m.ListTenants() {
		group.Go(func() error {
			target, err := m.Membership.PlaceTenant(ctx)
			if err == nil {
				err = tenant.Move(ctx, target.Node)
			}
			if err != nil && failure.CodeOf(err) != failure.NotOwner {
				return fmt.Errorf("tenant %q stays on node %s: %w", tenant.name, m.Config.NodeID, err)
			}
			moved.Add(1)
			return nil
		})
	}
	err = group.Wait()
	return int(moved.Load()), err
}
