package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/residue"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
)

const (
	// purgingSeedPeriod has no common divisor with mirroredSeedPeriod, so seeds purge with and without a mirror.
	purgingSeedPeriod = 5
	purgeInterval     = 6 * time.Second
	// finalPurgeTimeout exceeds the time after which a purge names what it cannot erase.
	finalPurgeTimeout = 15 * time.Minute
)

// newPurgeRandom returns nil for a seed without purges. A seed draws the same plan with and without them.
func newPurgeRandom(seed uint64) *rand.Rand {
	if seed%purgingSeedPeriod != 0 {
		return nil
	}
	return rand.New(rand.NewPCG(seed, 1))
}

// purgeAnyTenant purges a tenant of the workload, which may be live or about to be undeleted, or else a new neighbour of those.
func (a actor) purgeAnyTenant() {
	if statuses := a.recorder.listStatuses(); len(statuses) > 0 && a.random.IntN(3) == 0 {
		status := pickOne(a.random, statuses...).Status
		a.pickCaller().purgeTenant(status.Name, status.ID)
		return
	}
	name := fmt.Sprintf("purged-%d", a.random.IntN(2))
	a.createTenant(name)
	last := a.pickCaller().getStatus(name)
	if last.Err != nil {
		return
	}
	for range 1 + a.random.IntN(2) {
		a.pickCaller().writeEntry(name, last.Status.ID, false)
		if a.random.IntN(2) == 0 {
			a.pickCaller().moveTenant(name, pickOne(a.random, a.cluster.Machines...).ID)
		}
	}
	a.pickCaller().deleteTenant(name)
	a.raceSteps(name, func(a actor, name string) { a.pickCaller().purgeTenant(name, last.Status.ID) },
		pickOne(a.random, func(actor, string) {}, func(actor, string) {}, actor.restoreAndUndo, actor.forkTenant))
}

// purgeTenant checks the receipt against the store and the disks that it names.
func (c caller) purgeTenant(name string, id chain.TenantID) (call *history.Call, receipt adminapi.PurgeResult) {
	call = &history.Call{Kind: history.Purge, Name: name, Tenant: id}
	c.purgeCalls.Store(call, id)
	staleListingCount := c.staleListingCount.Load()
	c.callAsAdministrator(call, func(ctx context.Context, node *client.Client) (err error) {
		receipt, err = node.PurgeTenant(ctx, "id:"+id.String(), adminapi.PurgeRequest{Confirm: name, KeepsForks: true})
		return err
	})
	if call.Outcome == history.Refused {
		c.purgeCalls.Delete(call)
	}
	if call.Err != nil {
		return call, receipt
	}
	// Only a listing finds an upload that nothing references. The repetition in finishPurges meets no stale one.
	if c.staleListingCount.Load() == staleListingCount {
		c.checkStoreLacks(c.cluster.CloneStore(), id, call.String())
	}
	for _, node := range receipt.Nodes {
		if slices.ContainsFunc(c.recorder.cloneFaults().DiskFaults, func(fault history.DiskFault) bool {
			return fault.Node == node && !fault.Time.Before(call.Start)
		}) {
			continue // An earlier image of the disk has the data again.
		}
		paths, err := residue.Search{Tenant: id}.FindFiles(c.cluster.FindMachine(node).Disk.Clone().NewProcess(nil), cluster.DataDirectory)
		if len(paths) > 0 || err != nil {
			c.recorder.reportViolation("purged_data_remains", "%s, but %s has %q (%v)", call, node, paths, err)
		}
	}
	return call, receipt
}

func (r *run) checkStoreLacks(store objectstore.Store, id chain.TenantID, event string) {
	if keys, err := (residue.Search{Tenant: id}).FindObjects(r.lifetime, store); len(keys) > 0 || err != nil {
		r.recorder.reportViolation("purged_data_remains", "%s, but the store has %q (%v)", event, keys, err)
	}
}

// listPurgedTenants returns their tombstones.
func (r *run) listPurgedTenants() []*manifest.Manifest {
	return slices.DeleteFunc(r.listManifests(), func(current *manifest.Manifest) bool { return !current.IsPurged() })
}

// finishPurges repeats each purge that has begun, in a recovered cluster. Only a pack that is
// damaged, or follows an accepted loss, may stay for the sake of another tenant.
func (a actor) finishPurges() {
	for _, tombstone := range a.listPurgedTenants() {
		operator := a.newOperator()
		operator.timeout = finalPurgeTimeout
		call, receipt := operator.purgeTenant(tombstone.Name, tombstone.Tenant)
		recorded := a.recorder.cloneHistory()
		mayKeepPack := len(recorded.Damages) > 0 || slices.ContainsFunc(recorded.DiskFaults, func(fault history.DiskFault) bool { return fault.ExceedsBound })
		switch {
		case call.Err == nil && len(receipt.Nodes) == len(a.listMachines()):
			a.recorder.addCount("purge.completed")
			a.completedPurges = append(a.completedPurges, tombstone.Tenant)
		case call.Err != nil && call.Outcome == history.Unknown && mayKeepPack:
			a.recorder.addCount("purge.blocked")
		default:
			a.recorder.reportViolation("purge_unfinished", "in a recovered cluster: %s %+v", call, receipt)
		}
	}
}

// mayBePurged reports whether the tenant id is deleted, and a client has asked for its purge.
func (r *run) mayBePurged(id chain.TenantID) bool {
	for _, requested := range r.purgeCalls.Range {
		if requested == id {
			last, isKnown := r.manifests.Load(id)
			return isKnown && last.(*manifest.Manifest).IsDeleted()
		}
	}
	return false
}
