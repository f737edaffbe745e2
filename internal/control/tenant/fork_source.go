package tenant

import (
	"context"
	"log/slog"

	"github.com/cenkalti/backoff/v5"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// This file has both sides of the calls between a fork and its source.

type resolveRequest struct {
	Tenant chain.TenantID
	Point  chain.Point
}

// resolveResponse carries the owner's metadata, which saves the fork from reading it.
type resolveResponse struct {
	Position chain.Position
	Parent   manifest.Parent
	// Manifest lacks its PinCount pins, which may be most of it.
	Manifest *manifest.Manifest
	PinCount int
	Tail     stream.Tail
	Share    resource.Owner
}

func (r resolveResponse) newReader(store objectstore.Store) *restore.Reader {
	reader := restore.NewReader(store, r.Manifest, &r.Tail)
	reader.AddPositions(r.Position)
	return reader
}

func (m *Manager) resolveForFork(ctx context.Context, request resolveRequest) (response resolveResponse, err error) {
	tenant, err := m.Load(ctx, request.Tenant)
	if err != nil {
		return response, err
	}
	if response.Position, err = tenant.resolvePoint(ctx, tenant.host.Store, request.Point); err != nil {
		return response, err
	}
	tenant.getBackup().PreparePin()
	response.Parent, err = tenant.getBackup().FindParent(ctx, response.Position)
	// The tail is read first: a compaction in between then leaves an overlap and not a gap.
	response.Tail = m.host.Stream.Tail(tenant.id)
	current := *tenant.getBackup().Manifest()
	response.PinCount, current.Pins = len(current.Pins), nil
	response.Manifest, response.Share = &current, tenant.share
	return response, err
}

type pinRequest struct {
	Tenant, Fork chain.TenantID
	Position     chain.Position
	IsShared     bool
}

// pinParent pins the point of the first generation of fork in its source. owner is Reference.Owner.
func pinParent(ctx context.Context, shared *host, fork chain.TenantID, first manifest.Generation, owner string) error {
	parent := first.Parent
	source := Reference{Name: parent.TenantName, ID: parent.Tenant, Owner: owner}
	position := chain.Position{Txid: parent.Txid, Checksum: parent.Checksum}
	_, err := callOwner(ctx, shared, source, pinMethod, pinRequest{parent.Tenant, fork, position, first.IsShared})
	return err
}

func (m *Manager) pinForFork(ctx context.Context, request pinRequest) (struct{}, error) {
	tenant, err := m.Load(ctx, request.Tenant)
	if err == nil {
		pin := manifest.Pin{Fork: request.Fork, Txid: request.Position.Txid, IsShared: request.IsShared}
		err = tenant.getBackup().Pin(ctx, pin)
	}
	return struct{}{}, err
}

// renewPin pins the source of a loaded fork, because an earlier release finishes an interrupted fork without
// its pin. Such a fork may have been served, so it neither waits for the pin nor is deleted without one.
func renewPin(ctx context.Context, fork *Tenant) {
	_, err := backoff.Retry(ctx, func() (struct{}, error) {
		current := fork.getBackup().Manifest()
		if current.Origin != nil || !current.DependsOnSource() {
			return struct{}{}, nil
		}
		err := pinParent(ctx, fork.host, fork.id, current.Generations[0], "")
		if result, _ := classifyPin(err, fork.name); result.Kind == lifecycle.SourceLost {
			err = backoff.Permanent(err)
		}
		return struct{}{}, err
	}, backoff.WithMaxElapsedTime(0))
	if err != nil && ctx.Err() == nil {
		slog.Warn("the pin of a fork without a snapshot cannot be confirmed", "tenant", fork.name, "error", err)
	}
}

// shareBaseIfDeleted spares a deleted fork the rest of its hydration, and its snapshot. After an error it gets both.
func (t *Tenant) shareBaseIfDeleted(ctx context.Context) {
	current := t.getBackup().Manifest()
	if !current.CanStartSharing() || t.executor.local.IsHydrated() {
		return
	}
	// The pin then lasts for a whole retention period, so such pins must leave room for those of expiring forks.
	source, err := catalog.ReadManifest(ctx, t.host.Store, current.Origin.Tenant)
	if err != nil || len(source.Manifest.Pins) >= maxPinCount/5 {
		return
	}
	_ = t.getBackup().Update(ctx, func(next *manifest.Manifest) error {
		if next.CanStartSharing() {
			next.Generations[0].IsShared = true
		}
		return nil
	})
}

// classifyPin reports the result of pinParent as an event. After an error that is
// not final, recovery may still finish the fork.
func classifyPin(err error, forkName string) (lifecycle.Event, error) {
	switch failure.CodeOf(err) {
	case "":
		return action.ClassifyError(nil)
	case failure.PointExpired:
		return lifecycle.Event{Kind: lifecycle.SourceLost}, err
	default:
		return action.ClassifyError(failure.Errorf(failure.OutcomeUnknown, "fork %q is completed once its source is pinned: %w",
			forkName, err))
	}
}

// NotifyForkOfDamage implements pins.ForkNotifier. A fork may have expired, and still hold objects for its own forks.
func (s source) NotifyForkOfDamage(ctx context.Context, fork chain.TenantID) error {
	current, err := catalog.ReadManifest(ctx, s.host.Store, fork)
	if err != nil || !current.Manifest.NeedsSourcePin() {
		return err
	}
	_, err = cluster.Call(ctx, s.host.Membership, current.Manifest.Owner.Stream.Node, sourceDamageMethod, fork)
	return err
}

func (m *Manager) handleSourceDamage(ctx context.Context, fork chain.TenantID) (struct{}, error) {
	tenant, err := m.Load(ctx, fork)
	if err == nil {
		err = tenant.getBackup().HandleSourceDamage(ctx)
	}
	return struct{}{}, err
}
