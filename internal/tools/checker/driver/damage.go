package driver

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"bilberry.dev/bilberry/internal/tools/checker/history"
)

// DamageFunc damages the object at key, and reports whether it still existed.
type DamageFunc func(key string) (bool, error)

// DamageTarget damages target and restores the point that needs it. With requestsVerification
// it also sends one verify request, whatever its outcome. It reports whether the object still existed.
func (d *Driver) DamageTarget(ctx context.Context, target *Target, damage DamageFunc, requestsVerification bool) (bool, error) {
	if isDamaged, err := damage(target.object.Key); err != nil || !isDamaged {
		return false, err
	}
	d.mutex.Lock()
	d.damagedTargets = append(d.damagedTargets, target)
	d.mutex.Unlock()
	var requests sync.WaitGroup
	if requestsVerification {
		requests.Go(func() { d.verifyTenant(ctx, target.tenant) })
	}
	d.restorePoint(ctx, target.tenant, target.point)
	requests.Wait()
	return true, nil
}

// RequireScheduledHealing waits until the service has rewritten a damaged copy of a mutable
// record without a further request. For any other target it returns at once.
func (d *Driver) RequireScheduledHealing(ctx context.Context, target *Target) error {
	if target.object.Kind == ObjectArchive { // Only a scrub finds its flipped byte.
		return nil
	}
	return d.requireIntactRecord(ctx, target)
}

// RequireRepair has every tenant that may depend on target verified, and repeats the restore that needed it.
func (d *Driver) RequireRepair(ctx context.Context, target *Target) error {
	defer d.restorePoint(ctx, target.tenant, target.point)
	tenants := d.listLiveTenants()
	if kind := target.object.Kind; kind == ObjectNameBinding || kind == ObjectStreamIndex || kind == ObjectArchive {
		tenants = []*tenant{target.tenant} // One verification repairs the record for all its readers.
	}
	if err := visitConcurrently(tenants, func(t *tenant) error { return d.requireRequests(ctx, t, d.verifyTenant, d.syncTenant) }); err != nil {
		return err
	}
	// These show the judge whether the repair was complete, before a move or a later write can complete it.
	if err := d.requireRequests(ctx, target.tenant, d.verifyTenant, d.listGenerations); err != nil {
		return err
	}
	return d.requireIntactRecord(ctx, target)
}

func (d *Driver) requireIntactRecord(ctx context.Context, target *Target) error {
	if !IsRecordKind(target.object.Kind) {
		return nil
	}
	return d.WaitUntil(ctx, target.tenant.name, "a damaged record has two intact copies again", func() error { return d.probeRecord(ctx, target) })
}

// RequireScheduledRepair damages an idle tenant's current snapshot, and waits until the
// service has replaced it without a request that could reveal the damage.
func (d *Driver) RequireScheduledRepair(ctx context.Context, damage DamageFunc) error {
	t := d.listLiveTenants()[0]
	var generation string
	err := d.WaitUntil(ctx, t.name, "a snapshot is taken and damaged", func() error {
		snapshot := d.snapshotTenant(ctx, t)
		key, _ := d.selectDataObject(ctx, t, ObjectSnapshot)
		if key == "" || !snapshot.IsAcknowledged() {
			return errors.Join(errors.New("no snapshot was selected"), getError(snapshot))
		}
		generation = snapshot.Reply.Status.Generation
		_, err := damage(key)
		return err
	})
	if err != nil {
		return err
	}
	return d.WaitUntil(ctx, t.name, "scheduled verification repairs a damaged snapshot", func() error {
		event := d.getStatus(ctx, t)
		if !event.IsAcknowledged() {
			return getError(event)
		}
		if status := event.Reply.Status; status.Generation == generation || !status.Protected || status.SnapshotPendingSince != nil {
			return fmt.Errorf("generation is %s (damaged: %s) and protected is %t", status.Generation, generation, status.Protected)
		}
		return getError(d.restorePoint(ctx, t, history.Point{}))
	})
}
