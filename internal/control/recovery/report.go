package recovery

import (
	"cmp"
	"context"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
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
	// Branches has the mirror's branches, which the new cluster keeps until they expire.
	Branches []uint64 `json:"branches,omitempty"`
}

// Report is the result of a recovery. ClusterID is empty in a preview of one.
type Report struct {
	ClusterID string `json:"cluster_id,omitempty"`
	// WasFinished is set if an earlier command had activated the bucket, so that nothing was changed.
	WasFinished bool `json:"already_recovered"`
	// Tenants is ordered by name, and omits expired tenants.
	Tenants []TenantReport `json:"tenants"`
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
	report.WasFinished = true
	return report, nil
}

func (r *recovery) buildReport(record clusterrecord.Record) Report {
	report := Report{ClusterID: record.ClusterID, Tenants: []TenantReport{}}
	for _, t := range r.tenants {
		if entry, isReported := r.describeTenant(t); isReported {
			report.Tenants = append(report.Tenants, entry)
		}
	}
	slices.SortFunc(report.Tenants, func(a, b TenantReport) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), a.LastTime.Compare(b.LastTime), cmp.Compare(a.ID.String(), b.ID.String()))
	})
	return report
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
	for _, branch := range t.original.Manifest.ListBranches() {
		entry.Branches = append(entry.Branches, branch.Revision)
	}
	if entry.State = StateLive; m.IsDeleted() {
		entry.State = StateDeleted
	}
	if t.chain != nil && len(t.chain.restorable) == 0 {
		entry.State = StateDamaged
		return entry, true
	}
	last, closedTime := m.Compacted, m.Owner.ClosedTime
	// Without a plan, the cluster has run since its recovery.
	if t.chain == nil || m.Owner.Stream == r.stream {
		gap, hasGap := findLastRecoveryGap(m)
		if !hasGap {
			return entry, false
		}
		last, closedTime = gap.Parent, gap.FromTime-1
	}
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
	entry.ContinuedTxid = last.Txid + manifest.RecoveryGapTxidCount
	return entry, true
}

func findLastRecoveryGap(m *manifest.Manifest) (manifest.Gap, bool) {
	for _, gap := range slices.Backward(m.Gaps) {
		if gap.Distance != 0 {
			return gap, true
		}
	}
	return manifest.Gap{}, false
}
