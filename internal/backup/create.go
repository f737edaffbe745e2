package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"bilberry.dev/bilberry/internal/backup/retention"
	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/snapshot"
)

// CreateRequest describes a new tenant whose database is at Owner.Start. Owner.ClosedTime is its creation time.
type CreateRequest struct {
	Tenant   chain.TenantID
	Name     string
	PageSize int
	Owner    manifest.Ownership
	Reason   string
	// Parent is nil except for a fork, whose name may be bound only after Tenant.Pin of that point.
	Parent *manifest.Parent
}

// Create commits a tenant's first manifest. Without a Parent it uploads the
// snapshot first; a fork's snapshot follows in the background. After an error, call Discard.
func (s *Service) Create(ctx context.Context, request CreateRequest, source Source) (*Tenant, error) {
	generation := manifest.Generation{
		ID: newGenerationID(s.options.Clock.Now()), Parent: request.Parent, Reason: request.Reason,
		CreatedAt: s.options.Clock.Now(), Base: request.Owner.Start,
	}
	view, err := source.CreateSnapshotView(ctx, generation.ID)
	if err != nil {
		return nil, err
	}
	current, err := s.commitFirstManifest(scheduler.WithClass(ctx, scheduler.Explicit), request, generation, view)
	if err = errors.Join(err, view.Close()); err != nil || request.Parent == nil {
		removeSnapshotView(source, generation.ID)
	}
	if err != nil {
		return nil, err
	}
	return s.Adopt(current, source), nil
}

func (s *Service) commitFirstManifest(ctx context.Context, request CreateRequest, generation manifest.Generation, view View) (*catalog.Versioned, error) {
	if err := checkPosition(view, generation.Base); err != nil {
		return nil, err
	}
	var horizon manifest.Horizon
	if request.Parent != nil {
		// A fork's base keeps the source's commit time, at which the fork did not exist.
		horizon.Time = max(request.Owner.ClosedTime, generation.Base.Time)
	}
	if parent := request.Parent; parent == nil {
		uploaded, err := s.uploadSnapshot(ctx, request.Tenant, generation.ID, view, "")
		if err != nil {
			return nil, err
		}
		generation.Snapshot = &uploaded
	} else if err := checkPosition(view, chain.Position{Txid: parent.Txid, Checksum: parent.Checksum}); err != nil {
		return nil, err
	}
	return catalog.CreateManifest(ctx, s.options.Store, &manifest.Manifest{
		Tenant: request.Tenant, Name: request.Name, PageSize: request.PageSize, CreatedAt: cmp.Or(request.Owner.ClosedTime, generation.CreatedAt),
		Owner: request.Owner, Compacted: generation.Base, Horizon: horizon, Generations: []manifest.Generation{generation},
	})
}

func (s *Service) uploadSnapshot(ctx context.Context, tenant chain.TenantID, generationID string, source chain.PageSource, progressPath string) (manifest.Snapshot, error) {
	uploaded, err := snapshot.Upload(ctx, s.store, tenant, generationID, source, snapshot.Options{
		FS: s.options.FS, ProgressPath: progressPath, Concurrency: getChunkConcurrency(ctx), Throttle: s.budget.AcquireCPU,
	})
	if err == nil {
		s.updateStats(func(stats *Stats) { stats.SnapshotCount++ })
	}
	return uploaded, err
}

func checkPosition(source chain.PageSource, expected chain.Position) error {
	if actual := source.Position(); actual.Txid != expected.Txid || actual.Checksum != expected.Checksum {
		return fmt.Errorf("snapshot view is at txid %d with checksum %s, expected txid %d with checksum %s",
			actual.Txid, actual.Checksum, expected.Txid, expected.Checksum)
	}
	return nil
}

// Discard resolves a Create that failed or was interrupted. If its manifest was
// committed, Discard returns it. Otherwise it fences id, deletes its uploads and returns nil.
func (s *Service) Discard(ctx context.Context, id chain.TenantID) (*catalog.Versioned, error) {
	current, err := catalog.FenceManifest(ctx, s.options.Store, id, s.options.Clock.Now())
	if err != nil || !current.Manifest.IsExpired() {
		return current, err
	}
	return nil, retention.DeleteListedData(ctx, s.options.Store, id)
}
