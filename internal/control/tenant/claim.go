package tenant

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// claim answers cluster.ClaimMethod. The work continues if the caller stops waiting.
func (m *Manager) claim(ctx context.Context, request cluster.ClaimRequest) (struct{}, error) {
	if _, err := catalog.ReadManifest(ctx, m.Store, request.Tenant); errors.Is(err, objectstore.ErrNotFound) {
		// At txid 0 the failed node was still uploading the tenant's first snapshot.
		tail, err := stream.ReadTail(ctx, m.Store, request.Stream, request.Tenant, firstOwnershipEpoch)
		if err == nil && tail.Found && tail.Head.Txid == 0 {
			_, err = m.Backups.Discard(ctx, request.Tenant)
		}
		if err != nil {
			return struct{}{}, err
		}
	}
	err := m.reconcileWithConsent(context.WithoutCancel(ctx), request.Tenant, request.LossConsent != nil)
	if err != nil {
		m.scheduleCleanup(request.Tenant)
	}
	return struct{}{}, err
}

// claimIfAbandoned makes this node the owner if current names an abandoned
// stream, and returns the resulting manifest. The database is restored first: without
// acceptsLoss, a tenant whose backup is damaged thus waits for the node that has its files.
func (m *Manager) claimIfAbandoned(ctx context.Context, current *catalog.Versioned, acceptsLoss bool) (*catalog.Versioned, error) {
	previous := current.Manifest
	if previous.Owner.Stream.Node == "" {
		return current, nil
	}
	index, err := stream.ReadIndex(ctx, m.Store, previous.Owner.Stream)
	if err != nil || index.State != pack.StateAbandoned {
		return current, err
	}
	// ReadIndex may have seen a change that only one copy holds.
	if err := stream.Abandon(ctx, m.Store, previous.Owner.Stream, index.Epoch); err != nil {
		return nil, err
	}
	next := previous.Clone()
	owner, err := m.prepareClaim(ctx, next, acceptsLoss)
	if err != nil {
		return nil, fmt.Errorf("claim tenant %q from stream %s: %w", previous.Name, previous.Owner.Stream, err)
	}
	owner.ClosedTime = max(owner.ClosedTime, owner.Start.Time, index.ClosedTime, previous.Owner.ClosedTime)
	if err := m.Log.OpenTenant(previous.Tenant).Attach(ctx, owner.Epoch, owner.Start, owner.ClosedTime); err != nil {
		return nil, err
	}
	setOwner(next, owner)
	claimed, err := catalog.SwapManifest(ctx, m.Store, current, next)
	if errors.Is(err, register.ErrConflict) {
		if claimed, err = catalog.HealManifest(ctx, m.Store, previous.Tenant); err == nil {
			return m.claimIfAbandoned(ctx, claimed, false)
		}
	}
	if err == nil {
		slog.Info("claimed a tenant", "tenant", previous.Name, "from_stream", previous.Owner.Stream, "txid", owner.Start.Txid)
	}
	return claimed, err
}

// prepareClaim sets previous.Hold if it accepts a loss, which keeps a returning node from deleting its files.
func (m *Manager) prepareClaim(ctx context.Context, previous *manifest.Manifest, acceptsLoss bool) (owner manifest.Ownership, err error) {
	owner = manifest.Ownership{Stream: m.Stream.ID(), Epoch: previous.Owner.Epoch + 1, Start: previous.Compacted}
	if previous.IsExpired() {
		return owner, nil
	}
	reader := restore.NewReader(m.Store, previous, nil)
	if owner.Start, owner.ClosedTime, err = reader.Head(ctx); err != nil {
		return owner, err
	}
	if previous.IsDeleted() {
		m.dropVoidRecords(ctx, reader, owner.Start)
		return owner, nil
	}
	if err = m.copyFromBackup(ctx, reader, owner.Start); !failure.IsDamage(err) {
		return owner, err
	}
	if acceptsLoss {
		previous.Hold = cmp.Or(previous.Hold, &manifest.Hold{Txid: owner.Start.Txid, Time: owner.ClosedTime})
		return owner, nil
	}
	return owner, fmt.Errorf("%w; only node %[2]s may have the database: start it, or if its disk is lost run `bilberry node accept-loss %[2]s --dry-run`",
		err, previous.Owner.Stream.Node)
}

// setOwner sets next.Owner, keeping the previous owner's uncompacted transactions reachable.
func setOwner(next *manifest.Manifest, owner manifest.Ownership) {
	if next.Compacted.Txid < owner.Start.Txid && next.Owner.Start.Txid < owner.Start.Txid {
		next.FormerOwners = append(next.FormerOwners, next.Owner)
	}
	next.Owner = owner
}
