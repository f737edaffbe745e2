package simulation

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/backup/mirror"
	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/recovery"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
)

const (
	// mirrorCatchUpTime covers a listing, and the retries of a fork that waits for its source.
	mirrorCatchUpTime = 3 * time.Minute
	recoveredURL      = "s3://recovered"
)

// runDrill loses the region now: it restores from a clone of the mirror, and recovers that.
// The judge compares each result with what the clients have seen.
func (m *mirrorRun) runDrill() {
	clone := m.cloneTarget()
	if _, err := clusterrecord.Read(m.lifetime, clone); err != nil {
		return
	}
	for _, last := range m.recorder.listStatuses() {
		status := last.Status
		if txid, isMirrored := m.findHead(clone, status.ID); isMirrored {
			if m.restoreMirrored(clone, status, chain.AtTxid(txid)).Err == nil {
				m.noteRestored(status.ID, txid)
			}
			m.restoreMirrored(clone, status, m.pickTime(status))
		}
	}
	m.checkRecovery(clone, clone)
}

func (m *mirrorRun) noteRestored(id chain.TenantID, txid chain.Txid) {
	if m.restored[id] == nil {
		m.restored[id] = map[chain.Txid]bool{}
	}
	m.restored[id][txid] = true
}

// findHead returns false unless store has a state of the tenant id.
func (m *mirrorRun) findHead(store objectstore.Store, id chain.TenantID) (chain.Txid, bool) {
	reader, err := restore.Open(m.lifetime, store, id)
	if err != nil || reader.Manifest().IsTombstone() {
		return 0, false
	}
	head, _, err := reader.Head(m.lifetime)
	return head.Txid, err == nil
}

func (m *mirrorRun) restoreMirrored(
	store objectstore.Store,
	status *adminapi.TenantStatus,
	point chain.Point,
) *history.Call {
	call := &history.Call{Kind: history.RestoreMirrored, Name: status.Name, Tenant: status.ID, Point: point}
	return m.runRestore(call, func(objectstore.Store) (*restore.Reader, error) {
		return restore.Open(m.lifetime, store, status.ID)
	})
}

// checkRecovery recovers store, which has the content of before.
// Each tenant must continue from its last mirrored state.
func (m *mirrorRun) checkRecovery(store, before objectstore.Store) {
	heads, statuses := map[chain.TenantID]chain.Txid{}, map[chain.TenantID]*adminapi.TenantStatus{}
	for _, last := range m.recorder.listStatuses() {
		statuses[last.Status.ID] = last.Status
		if txid, isMirrored := m.findHead(
			before,
			last.Status.ID,
		); isMirrored &&
			m.verifyTxid(before, last.Status.ID, txid) == nil {
			heads[last.Status.ID] = txid
		}
	}
	report, err := recovery.RecoverAcceptingLoss(m.lifetime, store, recoveredURL)
	if err != nil {
		m.recorder.reportViolation("recovery_failed", "%v", err)
		return
	}
	m.recorder.addCount("mirror.recovered")
	for _, tenant := range report.Tenants {
		if head, isRestorable := heads[tenant.ID]; isRestorable &&
			(tenant.LastTxid != head || tenant.ContinuedTxid == 0) {
			m.recorder.reportViolation(
				"recovery_failed",
				"the mirror restored txid %d, but the report has %+v",
				head,
				tenant,
			)
		}
		if tenant.ContinuedTxid == 0 {
			continue
		}
		if err := m.verifyTxid(store, tenant.ID, tenant.ContinuedTxid); err != nil {
			m.recorder.reportViolation("recovery_failed", "%+v does not continue: %v", tenant, err)
		}
		// No client has seen the tenant of a refused creation, which stays deleted or waits for its name.
		if status := statuses[tenant.ID]; status != nil {
			m.restoreMirrored(store, status, chain.AtTxid(tenant.LastTxid))
		}
	}
}

func (m *mirrorRun) verifyTxid(store objectstore.Store, id chain.TenantID, txid chain.Txid) error {
	reader, err := restore.Open(m.lifetime, store, id)
	if err == nil {
		_, err = reader.Verify(m.lifetime, chain.AtTxid(txid), restore.Options{})
	}
	return err
}

// finishRun lets one process catch up with the source, which no node changes any more if isStopped is set. It
// audits the mirror, and recovers it under that process.
func (m *mirrorRun) finishRun(isStopped bool) {
	m.stop()
	m.workers.Wait()
	if !isStopped {
		return
	}
	m.isHealed.Store(true)
	ctx, cancel := context.WithTimeout(m.lifetime, 2*mirrorCatchUpTime)
	defer cancel()
	var processErr error
	m.workers.Go(func() { processErr = m.runProcess(ctx, mirror.Shard{}) })
	time.Sleep(mirrorCatchUpTime)
	source, mirrored := m.cluster.CloneStore(), m.cloneTarget()
	for _, last := range m.recorder.listStatuses() {
		m.auditTenant(source, mirrored, last.Status)
	}
	for _, id := range m.completedPurges {
		m.checkStoreLacks(mirrored, id, "the mirror has caught up with the purge of "+id.String())
	}
	m.checkRecovery(m.target, mirrored)
	recovered := m.cloneTarget()
	if m.workers.Wait(); !errors.Is(processErr, mirror.ErrEnded) {
		m.recorder.reportViolation("mirror_not_fenced", "after the recovery, the process has returned %v", processErr)
	}
	final := m.cloneTarget()
	for _, key := range recovered.Keys() {
		expected, _ := recovered.Get(m.lifetime, key)
		if object, _ := final.Get(
			m.lifetime,
			key,
		); !layout.MirrorData.Matches(key) &&
			!bytes.Equal(object.Data, expected.Data) {
			m.recorder.reportViolation("mirror_not_fenced", "%s has changed after the recovery", key)
		}
	}
}

func (m *mirrorRun) auditTenant(source, mirrored objectstore.Store, status *adminapi.TenantStatus) {
	id := status.ID
	if head, exists := m.findHead(source, id); exists && m.verifyTxid(source, id, head) == nil {
		if call := m.restoreMirrored(mirrored, status, chain.AtTxid(head)); call.Err != nil {
			m.recorder.reportViolation("mirror_behind", "the source restores its last txid, but: %s", call)
		}
		original, originalErr := catalog.ReadManifest(m.lifetime, source, id)
		copied, copiedErr := catalog.ReadManifest(m.lifetime, mirrored, id)
		if originalErr == nil && copiedErr == nil && original.Manifest.RestrictsAccessOf(copied.Manifest) {
			m.recorder.reportViolation("mirror_behind", "the mirror lacks a revocation or the deletion of %s", id)
		}
	}
	stored, err := catalog.ReadManifest(m.lifetime, mirrored, id)
	for _, txid := range slices.Sorted(maps.Keys(m.restored[id])) {
		call := m.restoreMirrored(mirrored, status, chain.AtTxid(txid))
		isInBranch := func(branch manifest.Branch) bool {
			view, err := mirror.OpenBranch(m.lifetime, mirrored, id, branch.Revision)
			return err == nil && m.verifyTxid(view, id, txid) == nil
		}
		// The judge checks an expiry against the retention.
		isKept := call.Err == nil || call.Err.Code == failure.PointExpired ||
			err == nil && slices.ContainsFunc(stored.Manifest.ListBranches(), isInBranch)
		if !isKept {
			m.recorder.reportViolation("mirror_lost_point", "a drill has restored it, but: %s", call)
		}
	}
}
