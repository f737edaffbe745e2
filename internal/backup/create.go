package backup

import (
	"cmp"
	"context"
	"errors"
	"time"

	"bilberry.dev/bilberry/internal/backup/generation"
	"bilberry.dev/bilberry/internal/backup/resources"
	"bilberry.dev/bilberry/internal/backup/retention"
	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/deletion"
	"bilberry.dev/bilberry/internal/store/garbage"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/snapshot"
)

// CreateRequest describes a new tenant whose database is at Owner.Start. Owner.ClosedTime is its creation time.
type CreateRequest struct {
	Tenant   chain.TenantID
	Name     string
	PageSize int
	Owner    manifest.Ownership
	Reason   string
	// Parent is nil except for a fork, which may be served only after Tenant.Pin or CommitPin of that point.
	Parent *manifest.Parent
	// SourceRetention is the inheritable retention of the tenant that Parent names.
	SourceRetention manifest.Retention
	PendingName     *manifest.PendingName
	// Origin, Lifetime, IsShared and Ancestors are stored with a fork. A zero Lifetime has no end.
	Origin    *manifest.Origin
	Lifetime  time.Duration
	IsShared  bool
	Ancestors []chain.TenantID
	// RefusesDoubleQuotedStrings needs format 5.
	RefusesDoubleQuotedStrings bool
	// Retention, if not zero, replaces the node's setting. A fork has none.
	Retention time.Duration
	Limits    manifest.Limits
	// InlinesSnapshot puts a database of one page into the manifest, which saves a round trip. It needs format 5.
	InlinesSnapshot bool
	// Source makes the tenant follow a file. It needs format 5.
	Source *manifest.Source
}

// AllowsFormat reports whether every node of the cluster reads format.
func (s *Service) AllowsFormat(format int) bool { return s.options.FormatGate.Allows(format) }

// Create commits a tenant's first manifest. Without a Parent it uploads the
// snapshot first; a fork's snapshot follows in the background. After an error, call Discard.
func (s *Service) Create(ctx context.Context, request CreateRequest, source Source) (*Tenant, error) {
	now := s.options.Clock.Now()
	first := manifest.Generation{
		ID: generation.NewID(now), Parent: request.Parent, Reason: request.Reason, CreatedAt: now, Base: request.Owner.Start,
		IsShared: request.IsShared, Ancestors: request.Ancestors,
	}
	view, err := source.CreateSnapshotView(ctx, first.ID)
	if err != nil {
		return nil, err
	}
	current, err := s.commitFirstManifest(scheduler.WithClass(ctx, scheduler.Explicit), request, first, view)
	if err = errors.Join(err, view.Close()); err != nil || !current.Manifest.IsSnapshotPending(first.ID) {
		generation.RemoveView(source, first.ID)
	}
	if err != nil {
		return nil, err
	}
	return s.startTenant(current, source), nil
}

func (s *Service) commitFirstManifest(
	ctx context.Context, request CreateRequest, first manifest.Generation, view View,
) (*catalog.Verified, error) {
	m := &manifest.Manifest{
		Tenant: request.Tenant, Name: request.Name, PageSize: request.PageSize, PendingName: request.PendingName,
		CreatedAt: cmp.Or(request.Owner.ClosedTime, first.CreatedAt), Owner: request.Owner, Compacted: first.Base,
		Retention: manifest.Retention{Period: cmp.Or(request.Retention, s.options.Retention), IsExplicit: request.Retention != 0},
		Source:    request.Source, Limits: request.Limits,
	}
	m.SetDoubleQuotedStrings(!request.RefusesDoubleQuotedStrings, first.Base.Txid)
	if parent := request.Parent; parent != nil {
		parentPosition := chain.Position{Txid: parent.Txid, Checksum: parent.Checksum}
		if err := cmp.Or(generation.CheckPosition(view, first.Base), generation.CheckPosition(view, parentPosition)); err != nil {
			return nil, err
		}
		// A fork's base keeps the source's commit time, at which the fork did not exist.
		m.Horizon.Time = max(request.Owner.ClosedTime, first.Base.Time)
		m.Retention = retention.ChooseForFork(request.SourceRetention, s.options.Retention)
		if m.Origin = request.Origin; request.Lifetime > 0 {
			m.ExpiresAt = m.CreatedAt.Add(request.Lifetime)
		}
		if request.IsShared {
			m.Retention = retention.LimitForSharedFork(m.Retention, request.Lifetime)
		}
	} else {
		uploaded, err := s.storeFirstSnapshot(ctx, request, first, view)
		if err != nil {
			return nil, err
		}
		first.Snapshot = &uploaded
	}
	m.Generations = []manifest.Generation{first}
	writer := manifest.Incarnation{OwnershipEpoch: m.Owner.Epoch, StreamEpoch: s.options.Stream.Epoch()}
	m.SetWriter(writer)
	if s.AllowsFormat(formatgate.RecordFormat) {
		return catalog.CreateManifestConcurrently(ctx, s.options.Store, m)
	}
	return catalog.CreateManifest(ctx, s.options.Store, m)
}

func (s *Service) storeFirstSnapshot(
	ctx context.Context, request CreateRequest, first manifest.Generation, view View,
) (manifest.Snapshot, error) {
	if !request.InlinesSnapshot {
		tenant := &resources.Tenant{Node: s.resources, ID: request.Tenant, Name: request.Name}
		return generation.Upload(ctx, tenant, first.ID, first.Base, view, "")
	}
	if err := generation.CheckPosition(view, first.Base); err != nil {
		return manifest.Snapshot{}, err
	}
	return snapshot.EncodeInline(ctx, request.Tenant, view)
}

// Discard resolves a Create that failed or was interrupted. If its manifest was committed, Discard returns it.
// Otherwise it fences id, deletes its uploads and returns nil. An absent manifest may also be a lost one, so the
// caller needs a record that the creation never finished.
func (s *Service) Discard(ctx context.Context, id chain.TenantID) (*catalog.Verified, error) {
	store := s.options.Store
	current, err := catalog.ReadVerified(ctx, store, id)
	if errors.Is(err, objectstore.ErrNotFound) || (err == nil && current.Manifest.GetState() == manifest.Fence) {
		if err := retention.CheckHasNoHistory(ctx, store, id); err != nil {
			return nil, err
		}
		current, err = catalog.FenceManifest(ctx, store, id, s.options.Clock.Now())
	}
	if err != nil || !current.Manifest.IsTombstone() {
		return current, err
	}
	return nil, deletion.DeleteAll(ctx, store, garbage.ProveDataExpired(ctx, store, current))
}
