package restore

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// plan is a snapshot and the steps that lead from it to a target txid.
type plan struct {
	// tenant owns generation. It is a fork's source if the fork has no usable snapshot.
	tenant     chain.TenantID
	generation manifest.Generation
	steps      []step
}

func (p *plan) wrapSnapshotError(err error) error {
	err = fmt.Errorf("read snapshot of txid %d: %w", p.generation.Base.Txid, err)
	return &inputError{input: getSnapshotID(p.tenant, p.generation), kind: manifest.KindSnapshot, generation: p.generation.ID, err: err}
}

func getSnapshotID(tenant chain.TenantID, generation manifest.Generation) inputID {
	return inputID{name: tenant.KeyPrefix() + generation.ID}
}

// planner makes one plan.
type planner struct {
	damage       *damageSet
	requiresPins bool
	// avoided lists the damaged inputs that are still referenced and that the plan would otherwise use.
	avoided []manifest.Damage
	// tenants lists those on the path of parent links so far.
	tenants []chain.TenantID
	sources manifestReads
}

func (p *planner) avoidInput(input inputID) error {
	err := p.damage.findError(input)
	if err != nil && !slices.Contains(p.avoided, describeDamage(err)) {
		p.avoided = append(p.avoided, describeDamage(err))
	}
	return err
}

// planPath returns the cheapest plan for target. A generation starts when replay
// costs more than a snapshot, so that is the plan from the nearest usable snapshot.
// Without a plan, it returns the error of the damage nearest to target.
func (p *planner) planPath(ctx context.Context, v *view, target chain.Txid) (*plan, error) {
	recovered, isRecovered := v.manifest.FindRecovered(target)
	if isRecovered && p.avoidInput(getSnapshotID(v.manifest.Tenant, recovered)) == nil {
		return &plan{tenant: v.manifest.Tenant, generation: recovered}, nil
	}
	// The expiry of a source is damage to its fork.
	if v.manifest.IsTombstone() && len(p.tenants) == 0 {
		return nil, checkPoint(v.manifest, chain.AtTxid(target), true)
	}
	if v.manifest.IsHeldForMark(target) {
		v = newView(v.store, v.manifest.SelectHistoryOf(target), nil)
	}
	return p.planGenerations(ctx, v, target)
}

func (p *planner) planGenerations(ctx context.Context, v *view, target chain.Txid) (*plan, error) {
	p.tenants = append(p.tenants, v.manifest.Tenant)
	var nearestErr error
	var lastResort *plan // starts from a snapshot that the manifest marks as damaged
	var steps []step     // lead from the current generation's base to target
	through := target
	var pageCount uint32 // at through, if a generation starts there
	for generation, err := range v.walkGenerations(ctx, target) {
		if err == nil && generation.Base.Txid > through {
			continue // Its base is in a gap, or a rewind bypasses it.
		}
		if err == nil {
			steps, err = p.prependSteps(ctx, v, generation.Base.Txid, through, pageCount, steps)
		}
		if err != nil {
			if !failure.IsDamage(err) && failure.CodeOf(err) != failure.NotBackedUp {
				return nil, err
			}
			nearestErr = cmp.Or(nearestErr, err)
			if generation.ID == "" {
				continue // An unreadable archive that starts at through does not hide older paths.
			}
			break
		}
		through, pageCount = generation.GetPrecedingTxid(), generation.Base.PageCount

		if generation.Snapshot != nil {
			candidate := &plan{tenant: v.manifest.Tenant, generation: generation, steps: steps}
			if err := p.avoidInput(getSnapshotID(candidate.tenant, generation)); err != nil {
				nearestErr = cmp.Or(nearestErr, err)
			} else if !v.manifest.HasUsableSnapshot(generation) {
				lastResort = cmp.Or(lastResort, candidate)
			} else {
				return candidate, nil
			}
		}
		if parent := generation.Parent; parent != nil && !slices.Contains(p.tenants, parent.Tenant) {
			candidate, err := p.planSource(ctx, v, generation, steps)
			if !failure.IsDamage(err) {
				return candidate, err
			}
			nearestErr = cmp.Or(nearestErr, err)
		}
	}
	if lastResort != nil {
		return lastResort, nil
	}
	return nil, cmp.Or(nearestErr, describeMissingSnapshot(v, target))
}

func describeMissingSnapshot(v *view, target chain.Txid) error {
	key := getManifestKey(v.manifest.Tenant)
	return failure.Errorf(failure.ObjectMissing, "%s references no generation with a snapshot at or before txid %d", key, target).WithKey(key)
}

// prependSteps returns the cheapest undamaged steps from after to through, followed by later.
// pageCount, if not zero, is the size of the database at through.
func (p *planner) prependSteps(
	ctx context.Context, v *view, after, through chain.Txid, pageCount uint32, later []step,
) ([]step, error) {
	steps, err := v.listSteps(ctx, after, through)
	if err != nil {
		return nil, err
	}
	for index := range steps {
		current := &steps[index]
		if current.lastTxid == through {
			current.basePageCount = pageCount
		}
		current.useMerged = current.canUseMerged() && !p.damage.avoidMerged
		if current.useMerged && p.avoidInput(current.getInputID()) != nil {
			current.useMerged = false
		}
		if err := p.damage.findError(current.getInputID()); err != nil {
			return nil, err
		}
	}
	return append(steps, later...), nil
}
