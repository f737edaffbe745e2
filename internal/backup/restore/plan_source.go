package restore

import (
	"context"
	"fmt"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// NewForkReader returns a Reader of the base of fork, which starts with first and may have no manifest yet. It uses
// the metadata of r, the source, until that proves stale. Unlike r, it outlasts the expiry of the point in the source.
func (r *Reader) NewForkReader(fork chain.TenantID, name string, first manifest.Generation) *Reader {
	reader := NewReader(r.store, &manifest.Manifest{
		Tenant: fork, Name: name, PageSize: r.Manifest().PageSize,
		Compacted: first.Base, Generations: []manifest.Generation{first},
	}, nil)
	reader.view.Load().source = r.view.Load()
	return reader
}

// checkNewForkBase returns failure.PointExpired if v is that of NewForkReader, and txid has expired before its pin.
func (v *view) checkNewForkBase(ctx context.Context, txid chain.Txid) error {
	if v.source == nil {
		return nil
	}
	source, err := catalog.ReadManifest(ctx, v.store, v.source.manifest.Tenant)
	if err != nil || source.Manifest.HasPin(v.manifest.Tenant, txid) {
		return nil
	}
	return checkPoint(source.Manifest, chain.AtTxid(txid), true)
}

// manifestReads holds the running and finished reads of one plan. Each function waits for its result.
type manifestReads map[chain.TenantID]func() (*catalog.Stored, error)

func (p *planner) startManifestReads(ctx context.Context, store objectstore.Store, tenants []chain.TenantID) {
	if p.sources == nil {
		p.sources = manifestReads{}
	}
	for _, id := range tenants {
		if p.sources[id] == nil {
			p.sources[id] = parallel.Start(func() (*catalog.Stored, error) { return catalog.ReadManifest(ctx, store, id) })
		}
	}
}

func (p *planner) openSource(ctx context.Context, fork *view, generation manifest.Generation) (*view, error) {
	if fork.source != nil && !p.requiresPins && len(p.damage.inputs)+len(p.damage.messages) == 0 {
		return fork.source, nil
	}
	parent := generation.Parent
	p.startManifestReads(ctx, fork.store, append([]chain.TenantID{parent.Tenant}, generation.Ancestors...))
	source, err := p.sources[parent.Tenant]()
	if err != nil {
		return nil, err
	}
	if p.requiresPins {
		if err := p.checkPinned(fork.manifest, source.Manifest, parent.Txid); err != nil {
			return nil, err
		}
	}
	return newView(fork.store, source.Manifest.SelectHistoryOf(parent.Txid), nil), nil
}

// checkPinned returns damage unless source has a pin of txid for fork, and the manifest of fork keeps it from being released.
func (p *planner) checkPinned(fork, source *manifest.Manifest, txid chain.Txid) error {
	// The view of an ancestor may have only its held generations.
	if readManifest := p.sources[fork.Tenant]; readManifest != nil {
		stored, err := readManifest()
		if err != nil {
			return err
		}
		fork = stored.Manifest
	}
	if fork.NeedsSourcePin() && source.HasPin(fork.Tenant, txid) {
		return nil
	}
	cause := manifest.Damage{Key: getManifestKey(fork.Tenant), Code: failure.ObjectMissing}
	if len(fork.Damaged) > 0 {
		cause = fork.Damaged[0]
	}
	return failure.Errorf(cause.Code, "the base of fork %q restores only through its source, which may expire: %s: %s",
		fork.Name, cause.Code, cause.Key).WithKey(cause.Key)
}

// planSource plans the base of a fork's first generation in the fork's source, followed by later.
func (p *planner) planSource(
	ctx context.Context, fork *view, generation manifest.Generation, later []step,
) (*plan, error) {
	parent := generation.Parent
	var result *plan
	source, err := p.openSource(ctx, fork, generation)
	if err == nil {
		result, err = p.planPath(ctx, source, parent.Txid)
	}
	if err != nil {
		return nil, fmt.Errorf("generation %s starts from txid %d of tenant %q: %w",
			generation.ID, parent.Txid, parent.TenantName, err)
	}
	if count := len(result.steps); count > 0 {
		result.steps[count-1].basePageCount = generation.Base.PageCount
	}
	result.steps = slices.Concat(result.steps, later)
	return result, nil
}
