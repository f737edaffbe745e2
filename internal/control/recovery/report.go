package recovery

import (
	"cmp"
	"context"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// State is the outcome for one tenant.
type State string

const (
	// StateLive continues from its last txid.
	StateLive State = "live"
	// StateDeleted stays deleted, and restores until its retention ends.
	StateDeleted State = "deleted"
	// StateDamaged has no state that restores. It keeps its name and objects, and its owner has no database.
	StateDamaged State = "damaged"
	// StateAbsent is known to have existed, but the copy has no manifest of its state. Its name is free.
	StateAbsent State = "absent"
)

// TenantReport says where a tenant's history ends. The txids and times are zero for StateAbsent and StateDamaged.
type TenantReport struct {
	Name  string         `json:"name"`
	ID    chain.TenantID `json:"id"`
	State State          `json:"state"`
	// LastTxid and LastTime are those of the last commit that survived. Its database continues as ContinuedTxid.
	LastTxid      chain.Txid `json:"last_txid"`
	LastTime      time.Time  `json:"last_time,omitzero"`
	ContinuedTxid chain.Txid `json:"continued_txid"`
	// CompleteThrough is the time through which no commit is lost.
	CompleteThrough time.Time `json:"complete_through,omitzero"`
	// Lost has the ranges before LastTxid that do not restore.
	Lost []adminapi.Range `json:"lost,omitempty"`
	// EndsBefore, if not empty, is the key of the unusable object that follows LastTxid.
	// LastKnownTxid is then the last txid that the store has a record of.
	EndsBefore    string     `json:"ends_before,omitempty"`
	LastKnownTxid chain.Txid `json:"last_known_txid,omitempty"`
	// Branches has the mirror's branches, and the former manifest if EndsBefore is set, which the new cluster keeps until they expire.
	Branches []uint64 `json:"branches,omitempty"`
}

// UnusableObject is a missing, corrupt or unreadable object that costs a tenant points.
type UnusableObject struct {
	TenantName string         `json:"tenant"`
	Tenant     chain.TenantID `json:"tenant_id"`
	Key        string         `json:"key"`
	Code       failure.Code   `json:"code"`
	Message    string         `json:"message"`
}

// Report is the result of a recovery. ClusterID is empty in a preview of one.
type Report struct {
	ClusterID string `json:"cluster_id,omitempty"`
	// WasFinished is set if an earlier command had activated the bucket, so that nothing was changed.
	WasFinished bool `json:"already_recovered"`
	// Tenants is ordered by name, and omits expired tenants.
	Tenants []TenantReport `json:"tenants"`
	// UnusableObjects is ordered by tenant name and key. It omits older losses that the original had recorded.
	UnusableObjects []UnusableObject `json:"unusable_objects,omitempty"`
}

// CheckObjects returns damage if r has UnusableObjects.
func (r Report) CheckObjects() error {
	if len(r.UnusableObjects) == 0 {
		return nil
	}
	first := r.UnusableObjects[0]
	return failure.Errorf(first.Code, "unusable objects would cost tenants commits; the report lists %d, the first of tenant %q (%s): %s; "+
		"put them back and repeat the command, or add --accept-loss", len(r.UnusableObjects), first.TenantName, first.Tenant, first.Message).
		WithKey(first.Key)
}

// reportFinished reads the gaps of the recovery that has activated record, unless readErr is set.
func reportFinished(ctx context.Context, store objectstore.Store, record clusterrecord.Record, readErr error) (Report, error) {
	r := &recovery{store: store, stream: getRecoveryStream(record)}
	if err := cmp.Or(readErr, ctx.Err()); err != nil {
		return Report{}, err
	}
	if err := r.readTenants(ctx); err != nil {
		return Report{}, err
	}
	report := r.buildReport(record)
	report.WasFinished, report.UnusableObjects = true, nil
	return report, nil
}

func (r *recovery) buildReport(record clusterrecord.Record) Report {
	report := Report{ClusterID: record.ClusterID, Tenants: []TenantReport{}}
	for _, t := range r.tenants {
		if entry, isReported := r.describeTenant(t); isReported {
			report.Tenants = append(report.Tenants, entry)
		}
		for _, damage := range t.listUnusableObjects() {
			report.UnusableObjects = append(report.UnusableObjects, UnusableObject{t.name, t.id, r.store.BucketKey(damage.Key), damage.Code, damage.Error()})
		}
	}
	slices.SortFunc(report.UnusableObjects, func(a, b UnusableObject) int {
		return cmp.Or(cmp.Compare(a.TenantName, b.TenantName), cmp.Compare(a.Key, b.Key))
	})
	slices.SortFunc(report.Tenants, func(a, b TenantReport) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), a.LastTime.Compare(b.LastTime), cmp.Compare(a.ID.String(), b.ID.String()))
	})
	return report
}

func (t *tenant) listUnusableObjects() []*failure.Error {
	switch {
	case t.manifestDamage != nil:
		return []*failure.Error{t.manifestDamage}
	case t.chain != nil && len(t.chain.unusable) > 0:
		return slices.Concat(t.chain.unusable, t.chain.replacedArchives)
	}
	return nil
}

func (r *recovery) describeTenant(t *tenant) (entry TenantReport, isReported bool) {
	entry, m := TenantReport{Name: t.name, ID: t.id, State: StateAbsent}, t.next
	if m == nil {
		// Only a creation that has stopped leaves a fence without a name.
		return entry, t.name != "" || t.original == nil
	}
	if m.IsTombstone() {
		return entry, false
	}
	for _, branch := range m.Branches {
		entry.Branches = append(entry.Branches, branch.Revision)
	}
	if entry.State = StateLive; m.IsDeleted() {
		entry.State = StateDeleted
	}
	if t.chain != nil && len(t.chain.restorable) == 0 {
		entry.State = StateDamaged
		return entry, true
	}
	// Without a plan, the cluster has run since its recovery.
	gap, hasGap := findLastRecoveryGap(m)
	if t.chain != nil && m.Owner.Stream != r.stream {
		gap = r.planGap(t)
	} else if !hasGap {
		return entry, false
	}
	last, closedTime := gap.Parent, gap.FromTime-1
	for _, lost := range m.Lost {
		if lost.ToTxid < last.Txid {
			entry.Lost = append(entry.Lost, adminapi.NewRanges([]chain.Range{lost.Range})...)
		} else if t.chain == nil && lost.FromTxid <= last.Txid && lost.ToTxid >= m.Compacted.Txid {
			entry.State, entry.Lost = StateDamaged, nil
			return entry, true
		}
	}
	if m.IsCapturedTxid(last.Txid) {
		closedTime = min(closedTime, m.FindSourceClosedTime(last))
	}
	entry.LastTxid, entry.LastTime, entry.CompleteThrough = last.Txid, last.Time.AsTime(), closedTime.AsTime()
	if entry.ContinuedTxid = gap.Base.Txid; gap.IsBehindUnusableObject() {
		entry.EndsBefore, entry.LastKnownTxid = r.store.BucketKey(gap.Key), gap.Base.Txid-gap.Distance
	}
	return entry, true
}

func findLastRecoveryGap(m *manifest.Manifest) (manifest.Gap, bool) {
	for _, gap := range slices.Backward(m.Gaps) {
		if gap.IsOfRecovery() {
			return gap, true
		}
	}
	return manifest.Gap{}, false
}
