package tenant

import (
	"context"
	"log/slog"
	"slices"
	"sync"

	"bilberry.dev/bilberry/internal/backup/commit"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// A restore with an idempotency key stores a pending record before its transaction, so any later owner can tell whether it
// was committed. It stores its final record in the background, which keeps a manifest write out of its reply.

// restoreRecords is what an owner knows about in-place restores beyond its manifest.
type restoreRecords struct {
	// unstored maps the txid of each committed restore to its manifest.RestoreRecord, until the manifest has that.
	unstored sync.Map
	// runningKeys has the idempotency key of each running call.
	runningKeys sync.Map
}

// reserveRestoreKey refuses a call while another with key may still commit.
func (t *Tenant) reserveRestoreKey(key string) (release func(), _ error) {
	if key == "" {
		return func() {}, nil
	}
	if !t.host.isUpgraded() {
		return nil, failure.Errorf(failure.Conflict, "idempotency_key can be used only once every node is upgraded")
	}
	if _, isRunning := t.restoreRecords.runningKeys.LoadOrStore(key, nil); isRunning {
		return nil, failure.Errorf(failure.Unavailable, "a restore of tenant %q with idempotency_key %q is still running", t.name, key)
	}
	return func() { t.restoreRecords.runningKeys.Delete(key) }, nil
}

// getManifestWithRestores returns the manifest with the records that it still lacks. It must not be stored.
func (t *Tenant) getManifestWithRestores() *manifest.Manifest {
	var unstored []manifest.RestoreRecord // They are read first, because each leaves the map after the manifest has it.
	for _, record := range t.restoreRecords.unstored.Range {
		unstored = append(unstored, record.(manifest.RestoreRecord))
	}
	current := *t.getBackup().Manifest()
	for _, record := range unstored {
		current.AddRestoreRecord(record)
	}
	return &current
}

// recordCommittedRestore does not wait for the store. If the write fails, a later owner settles any pending record.
func (t *Tenant) recordCommittedRestore(record manifest.RestoreRecord) {
	if record.IdempotencyKey == "" {
		return
	}
	record.IsPending = false
	t.restoreRecords.unstored.Store(record.Txid, record)
	tenantBackup := t.getBackup()
	t.host.tasks.Go(func(ctx context.Context) {
		err := tenantBackup.Update(ctx, func(next *manifest.Manifest) error {
			next.AddRestoreRecord(record)
			return commit.CheckNotExpired(next)
		})
		if err == nil {
			t.restoreRecords.unstored.Delete(record.Txid)
		} else if ctx.Err() == nil {
			slog.Info("the record of an in-place restore was not stored", "tenant", t.name, "txid", record.Txid, "error", err)
		}
	})
}

// findCommittedRestore returns the record with key, or nil if its transaction was not committed or is lost.
func (t *Tenant) findCommittedRestore(ctx context.Context, key string) (*manifest.RestoreRecord, error) {
	current := t.getManifestWithRestores()
	index := slices.IndexFunc(current.Restores, func(record manifest.RestoreRecord) bool { return record.IdempotencyKey == key })
	if key == "" || index < 0 {
		return nil, nil
	}
	record := current.Restores[index]
	if _, isLost := current.FindGap(record.Txid-1, record.Txid); isLost || record.IsPending && record.Txid > t.log.Head().Txid {
		return nil, nil
	}
	if record.IsPending {
		position, err := t.resolvePoint(ctx, t.host.Store, chain.AtTxid(record.Txid))
		if err != nil {
			return nil, failure.Errorf(failure.OutcomeUnknown, "txid %d of tenant %q may be the restore with idempotency_key %q: %s",
				record.Txid, t.name, key, err.Error())
		}
		if position.Checksum != record.Target.Checksum {
			return nil, nil
		}
		t.recordCommittedRestore(record)
	}
	return &record, nil
}

// findRepeatedRestore returns the outcome of the committed restore that has the key of parameters, or nil.
func (t *Tenant) findRepeatedRestore(ctx context.Context, parameters adminapi.RestoreParameters) (*adminapi.RestoreResult, error) {
	record, err := t.findCommittedRestore(ctx, parameters.IdempotencyKey)
	if record == nil {
		return nil, err
	}
	if txid := parameters.Point.Txid; txid != nil && *txid != record.Target.Txid {
		return nil, failure.Errorf(failure.Conflict, "idempotency_key %q belongs to a restore of tenant %q to txid %d, not %d",
			record.IdempotencyKey, t.name, record.Target.Txid, *txid)
	}
	outcome := t.describeRestore(ctx, *record, knownLineages{})
	outcome.Repeated, outcome.DryRun = true, parameters.IsDryRun
	return &outcome, t.confirmServing(ctx)
}

// newRecord describes the restore that replaces undoTxid with the target.
func (r restoreTarget) newRecord(undoTxid chain.Txid, key string) manifest.RestoreRecord {
	record := manifest.RestoreRecord{Txid: undoTxid + 1, ParentTxid: r.position.Txid, Target: r.position, IdempotencyKey: key}
	if !r.isOwnPoint() {
		origin, _ := r.tenant.getBackup().Manifest().FindOrigin()
		record.ParentTxid = origin.Txid
	}
	return record
}

// addPendingRecord requires the write lock.
func (r *restoration) addPendingRecord(next *manifest.Manifest) error {
	if r.options.idempotencyKey != "" {
		record := r.target.newRecord(r.undoTxid, r.options.idempotencyKey)
		record.IsPending = true
		next.AddRestoreRecord(record)
	}
	return commit.CheckNotExpired(next)
}
