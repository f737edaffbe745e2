package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// streamConcurrency is the number of streams whose packs are read at once.
const streamConcurrency = 8

// tenant is the plan for one tenant.
type tenant struct {
	id chain.TenantID
	// name is empty if neither a manifest nor a binding has it.
	name string
	// value is the register as it was read, and original the later of its manifest and the witness. That is nil if neither is valid.
	value    register.Value
	original *catalog.Stored
	// next is the manifest that the new cluster gets, without its gap. It is nil unless the tenant has a state.
	next  *manifest.Manifest
	chain *chainPlan
	// manifestDamage is set if no copy of the manifest is valid.
	manifestDamage *failure.Error
}

// isRecovered reports whether an earlier attempt has written the manifest.
func (r *recovery) isRecovered(t *tenant) bool {
	return t.original != nil && t.original.Manifest.Owner.Stream == r.stream
}

func getManifestKey(id chain.TenantID) string { return register.CopyKeys(catalog.ManifestKey(id))[0] }

func (r *recovery) listTenants() []*tenant { return slices.Collect(maps.Values(r.tenants)) }

// plan only reads.
func (r *recovery) plan(ctx context.Context) error {
	for _, step := range []struct {
		phase string
		run   func(context.Context) error
	}{{"reading packs", r.readStreams}, {"reading manifests", r.readTenants}, {"checking objects", r.planChains}, {"reading names", r.planNames}} {
		progress.Report(ctx, step.phase, 0, 0)
		if err := step.run(ctx); err != nil {
			return err
		}
	}
	r.planPins()
	return nil
}

// readStreams finds nothing in a mirror.
func (r *recovery) readStreams(ctx context.Context) error {
	for id, err := range stream.ListStreams(ctx, r.store) {
		if err != nil {
			return err
		}
		if id != r.stream {
			r.formerStreams = append(r.formerStreams, id)
		}
	}
	var mutex sync.Mutex
	r.remains, r.closures = map[chain.StreamID]stream.Remains{}, map[chain.StreamID]stream.Closure{}
	return parallel.ForEach(ctx, r.formerStreams, streamConcurrency, func(ctx context.Context, id chain.StreamID) error {
		remains, err := stream.ReadRemains(ctx, r.store, id)
		if err != nil {
			return fmt.Errorf("read stream %s: %w", id, err)
		}
		closure, err := stream.ReadClosure(ctx, r.store, id)
		mutex.Lock()
		defer mutex.Unlock()
		r.remains[id], r.closures[id] = remains, closure
		return err
	})
}

func (r *recovery) readTenants(ctx context.Context) error {
	ids, err := catalog.ListTenantIDs(ctx, r.store)
	if err != nil {
		return err
	}
	r.tenants = map[chain.TenantID]*tenant{}
	for _, id := range ids {
		r.tenants[id] = &tenant{id: id}
	}
	return parallel.ForEach(ctx, r.listTenants(), concurrency, r.readTenant)
}

func (r *recovery) readTenant(ctx context.Context, t *tenant) (err error) {
	waitForWitness := parallel.Start(func() (witness *catalog.Stored, err error) {
		_, err = objectstore.GetValidated(ctx, r.store, layout.ManifestWitness.FormatKey(t.id), func(data []byte) (err error) {
			witness, err = catalog.DecodeManifestCopy(t.id, data)
			return err
		})
		return witness, err
	})
	value, readErr := register.Read(ctx, r.store, catalog.ManifestKey(t.id))
	if t.value, err = register.IgnoreLoss(value, readErr); err == nil && t.value.Revision > 0 {
		t.original, err = catalog.DecodeManifestCopy(t.id, t.value.EncodeCopy())
	}
	witness, witnessErr := waitForWitness()
	if failure.IsDamage(witnessErr) {
		witness, witnessErr = nil, nil
	}
	if err = errors.Join(err, witnessErr); err != nil {
		return fmt.Errorf("read the manifest of tenant %s: %w", t.id, err)
	}
	if witness != nil && (t.original == nil || witness.Supersedes(t.original)) {
		t.original = witness
	}
	if t.original == nil {
		t.manifestDamage = failure.From(objectstore.ClassifyReadError(getManifestKey(t.id), readErr))
		return nil
	}
	if t.name = t.original.Manifest.Name; t.original.Manifest.GetState() != manifest.Fence {
		t.next = t.original.Manifest.Clone()
	}
	return t.original.Manifest.CheckNoUnknownFields()
}

// planChains plans each fork after its source, whose plan shows whether the fork's base restores.
func (r *recovery) planChains(ctx context.Context) error {
	remaining := slices.DeleteFunc(r.listTenants(), func(t *tenant) bool { return t.next == nil })
	tails, memory := restore.NewMirrorTails(r.store), semaphore.NewWeighted(maxBufferedBytes)
	for len(remaining) > 0 {
		var ready, waiting []*tenant
		for _, t := range remaining {
			origin, isFork := t.next.FindOrigin()
			if source := r.tenants[origin.Tenant]; isFork && source != nil && source.next != nil && source.chain == nil {
				waiting = append(waiting, t)
			} else {
				ready = append(ready, t)
			}
		}
		if len(ready) == 0 {
			return failure.Errorf(failure.ObjectCorrupt, "tenant %s is its own ancestor", waiting[0].id)
		}
		err := parallel.ForEach(ctx, ready, concurrency, func(ctx context.Context, t *tenant) error { return r.planChain(ctx, t, tails, memory) })
		if err != nil {
			return err
		}
		remaining = waiting
	}
	return nil
}

// canRestore reports whether the plan of the tenant of parent has a path to that point.
func (r *recovery) canRestore(parent manifest.Parent) bool {
	source := r.tenants[parent.Tenant]
	switch {
	case source == nil || source.chain == nil:
		return false
	case source.next.IsBeforeHistory(parent.Txid):
		return source.next.HasHeldPath(parent.Txid)
	case parent.Txid < source.next.Generations[0].Base.Txid:
		return hasArchivedPath(source.next, parent.Txid)
	}
	return slices.ContainsFunc(source.chain.restorable, func(restorable chain.Range) bool {
		return restorable.FromTxid <= parent.Txid && parent.Txid <= restorable.ToTxid
	})
}

// findLossCause returns the object that parent lacks, which is its tenant's manifest unless its plan shows another.
func (r *recovery) findLossCause(parent manifest.Parent) *failure.Error {
	if source := r.tenants[parent.Tenant]; source != nil && source.next != nil {
		if lost, isListed := source.next.FindLostRange(parent.Txid); isListed {
			return failure.From(lost.Err())
		}
		if history := source.getUnreachedHistory(); history != nil && parent.Txid > source.next.Compacted.Txid {
			return history.cause
		}
		if !source.next.IsTombstone() && parent.Txid > source.next.Compacted.Txid {
			return failure.NewMissing(source.chain.sources.findPackKey(source.next, source.next.Compacted.Txid+1))
		}
	}
	return failure.NewMissing(getManifestKey(parent.Tenant))
}
