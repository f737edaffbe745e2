package fork

import (
	"context"
	"log/slog"

	"github.com/cenkalti/backoff/v5"

	"bilberry.dev/bilberry/internal/backup"
	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/control/ownercall"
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

// Base is a resolved point of a source. It carries the owner's metadata, which saves the fork from reading it.
type Base struct {
	Position chain.Position
	Parent   manifest.Parent
	// Manifest lacks its PinCount pins, which may be most of it, except for one mark of Position.
	Manifest *manifest.Manifest
	PinCount int
	Tail     stream.Tail
	Share    resource.Owner
}

// NewReader returns a reader of the source's backup that has Position.
func (b Base) NewReader(store objectstore.Store) *restore.Reader {
	reader := restore.NewReader(store, b.Manifest, &b.Tail)
	reader.AddPositions(b.Position)
	return reader
}

// ResolveBase has the owner of source publish point.
func (s *Service) ResolveBase(ctx context.Context, source ownercall.Reference, point chain.Point) (Base, error) {
	return ownercall.Call(ctx, s.Owners, source, resolveMethod, resolveRequest{source.ID, point})
}

func (load Loader) resolveBase(ctx context.Context, request resolveRequest) (response Base, err error) {
	tenant, err := load(ctx, request.Tenant)
	if err != nil {
		return response, err
	}
	if response.Position, err = tenant.ResolvePoint(ctx, request.Point); err != nil {
		return response, err
	}
	tenant.GetBackup().PreparePin()
	response.Parent, err = tenant.GetBackup().FindParent(ctx, response.Position)
	// The tail is read first: a compaction in between then leaves an overlap and not a gap.
	response.Tail = tenant.GetTail()
	current := *tenant.GetBackup().Manifest()
	mark, isMarked := current.FindMarkAt(response.Position.Txid)
	if response.PinCount, current.Pins, current.ForkSlots = len(current.Pins), nil, nil; isMarked {
		current.Pins = []manifest.Pin{mark}
	}
	response.Manifest, response.Share = &current, tenant.GetResourceOwner()
	return response, err
}

type pinRequest struct {
	Tenant, Fork chain.TenantID
	Position     chain.Position
	IsShared     bool
	// SkipsWitness lets the answer precede the witness of the pin.
	SkipsWitness bool `json:",omitempty"`
	// HasSlot is set if the tenant's quota counts the fork. The tenant may have changed its owner since the reservation.
	HasSlot bool `json:",omitempty"`
}

// pinParent pins the point of the first generation of fork in its source. owner is Reference.Owner.
func (s *Service) pinParent(ctx context.Context, fork chain.TenantID, first manifest.Generation, owner string) error {
	return s.requestPin(ctx, pinRequest{Fork: fork, IsShared: first.IsShared}, *first.Parent, owner)
}

func (s *Service) requestPin(ctx context.Context, request pinRequest, parent manifest.Parent, owner string) error {
	source := ownercall.Reference{Name: parent.TenantName, ID: parent.Tenant, Owner: owner}
	request.Tenant, request.Position = parent.Tenant, chain.Position{Txid: parent.Txid, Checksum: parent.Checksum}
	_, err := ownercall.Call(ctx, s.Owners, source, pinMethod, request)
	return err
}

func (load Loader) pinPoint(ctx context.Context, request pinRequest) (struct{}, error) {
	tenant, err := load(ctx, request.Tenant)
	if err == nil && request.HasSlot {
		err = tenant.GetBackup().ReserveForkSlot(ctx, request.Fork)
	}
	if err != nil {
		return struct{}{}, err
	}
	pin := manifest.Pin{Fork: request.Fork, Txid: request.Position.Txid, IsShared: request.IsShared}
	if request.SkipsWitness {
		return struct{}{}, tenant.GetBackup().CommitPin(ctx, pin)
	}
	return struct{}{}, tenant.GetBackup().Pin(ctx, pin)
}

// RenewPin pins the source of a loaded fork, because an earlier release finishes an interrupted fork without
// its pin. Such a fork may have been served, so it neither waits for the pin nor is deleted without one.
func (s *Service) RenewPin(ctx context.Context, fork *backup.Tenant) {
	_, err := backoff.Retry(ctx, func() (struct{}, error) {
		current := fork.Manifest()
		if current.Origin != nil || !current.DependsOnSource() {
			return struct{}{}, nil
		}
		err := s.pinParent(ctx, current.Tenant, current.Generations[0], "")
		if result, _ := ClassifyPin(err, current.Name); result.Kind == lifecycle.SourceLost {
			err = backoff.Permanent(err)
		}
		return struct{}{}, err
	}, backoff.WithMaxElapsedTime(0))
	if err != nil && ctx.Err() == nil {
		slog.Warn("the pin of a fork without a snapshot cannot be confirmed", "tenant", fork.Manifest().Name, "error", err)
	}
}

// PinIfMissing repeats the pin of a fork that has the manifest current and no recorded name. The fork may be
// acknowledged, so an existing pin counts although the source has expired or its owner is unreachable.
func (s *Service) PinIfMissing(ctx context.Context, current *manifest.Manifest) error {
	if !current.DependsOnSource() {
		return nil
	}
	first := current.Generations[0]
	source, err := catalog.ReadVerified(ctx, s.Owners.Store, first.Parent.Tenant)
	if err == nil && !source.Manifest.HasPin(current.Tenant, first.Parent.Txid) {
		err = s.pinParent(ctx, current.Tenant, first, "")
	}
	return err
}

// ConfirmPin returns nil once no rollback of its source's manifest can remove the pin of the fork of current, or once
// that pin is unnecessary or impossible. sourceOwner, if not empty, is asked first, which saves reading the manifest.
func (s *Service) ConfirmPin(ctx context.Context, current *manifest.Manifest, sourceOwner string) error {
	if !current.DependsOnSource() {
		return nil
	}
	if sourceOwner != "" && s.pinParent(ctx, current.Tenant, current.Generations[0], sourceOwner) == nil {
		return nil
	}
	err := s.PinIfMissing(ctx, current)
	if failure.CodeOf(err) == failure.PointExpired {
		slog.Error("the source of a fork has lost its pin, and its point has expired", "tenant", current.Name, "error", err)
		return nil
	}
	return err
}

// ShareBaseIfDeleted spares a deleted fork the rest of its hydration, and its snapshot. After an error it gets both.
func (s *Service) ShareBaseIfDeleted(ctx context.Context, fork *backup.Tenant, isHydrated bool) {
	current := fork.Manifest()
	if !current.CanStartSharing() || isHydrated {
		return
	}
	// The pin then lasts for a whole retention period, so such pins must leave room for those of expiring forks.
	source, err := catalog.ReadManifest(ctx, s.Owners.Store, current.Origin.Tenant)
	if err != nil || len(source.Manifest.Pins) >= maxPinCount/5 {
		return
	}
	_ = fork.Update(ctx, func(next *manifest.Manifest) error {
		if next.CanStartSharing() {
			next.Generations[0].IsShared = true
		}
		return nil
	})
}

// ClassifyPin reports the result of a pin as an event. After an error that is
// not final, recovery may still finish the fork.
func ClassifyPin(err error, forkName string) (lifecycle.Event, error) {
	switch failure.CodeOf(err) {
	case "":
		return action.ClassifyError(nil)
	case failure.PointExpired, failure.QuotaExceeded:
		return lifecycle.Event{Kind: lifecycle.SourceLost}, err
	default:
		return action.ClassifyError(failure.Errorf(failure.OutcomeUnknown, "fork %q is completed once its source is pinned: %w",
			forkName, err))
	}
}

// NotifyForkOfDamage implements pins.ForkNotifier. A fork may have expired, and still hold objects for its own forks.
func (s *Service) NotifyForkOfDamage(ctx context.Context, fork chain.TenantID) error {
	current, err := catalog.ReadManifest(ctx, s.Owners.Store, fork)
	if err != nil || !current.Manifest.NeedsSourcePin() {
		return err
	}
	_, err = cluster.CallOwner(ctx, s.Owners.Membership, current.Manifest, sourceDamageMethod, fork)
	return err
}

func (load Loader) handleSourceDamage(ctx context.Context, fork chain.TenantID) (struct{}, error) {
	tenant, err := load(ctx, fork)
	if err == nil {
		err = tenant.GetBackup().HandleSourceDamage(ctx)
	}
	return struct{}{}, err
}
