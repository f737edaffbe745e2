package tenant

import (
	"cmp"
	"context"
	"errors"

	"bilberry.dev/bilberry/internal/backup/repair"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/stream"
)

// Sync returns once every commit so far is published, and recorded in the
// stream index so that the loss of its pack would be detected.
// It has no effect, so the end of the node's epoch gives failure.NotOwner, and the API routes it again.
func (t *Tenant) Sync(ctx context.Context) error {
	err := t.waitUntilBackedUp(ctx)
	if errors.Is(err, action.ErrStopped) || errors.Is(err, stream.ErrStopped) || errors.Is(err, stream.ErrFenced) {
		return failure.Errorf(failure.NotOwner, "%s", err.Error())
	}
	return err
}

func (t *Tenant) waitUntilBackedUp(ctx context.Context) error {
	if err := t.confirmServing(ctx); err != nil {
		return err
	}
	txid := t.log.DurableTxid()
	err := t.host.Stream.Flush(ctx, t.id)
	if err == nil {
		err = t.host.Stream.FlushIndex(ctx)
	}
	// The position of a tenant with a broken chain holds until the repair ends.
	for ; err == nil; err = ctx.Err() {
		if isRestorable, err := t.getBackup().IsRestorable(txid); isRestorable || err != nil {
			return err
		}
		if err := t.requests.getClosedError(); err != nil {
			return err
		}
		contextutil.Sleep(ctx, pollInterval)
	}
	return failure.Errorf(failure.Unavailable, "txid %d of tenant %q is not published yet: %w", txid, t.name, err)
}

// Snapshot starts a generation and returns once its snapshot is committed.
func (t *Tenant) Snapshot(ctx context.Context) error {
	return t.preferClosedError(t.getBackup().Snapshot(ctx))
}

// Compact returns once every published transaction is in top-level segments.
func (t *Tenant) Compact(ctx context.Context) error {
	return t.preferClosedError(t.getBackup().Compact(ctx))
}

// Verify checks the retained objects that request selects, and repairs the chain if one is damaged.
func (t *Tenant) Verify(ctx context.Context, request adminapi.VerifyRequest) (adminapi.VerifyResult, error) {
	if len(request.Manifest) > 0 {
		if err := t.getBackup().RecoverFromManifest(ctx, request.Manifest); err != nil {
			return adminapi.VerifyResult{}, t.preferClosedError(err)
		}
	}
	fromTxid, toTxid := cmp.Or(request.FromTxid, &repair.AllTxids.FromTxid), cmp.Or(request.ToTxid, &repair.AllTxids.ToTxid)
	report, err := t.getBackup().VerifyRange(ctx, *fromTxid, *toTxid)
	result := adminapi.VerifyResult{
		OK: report.OK, Protected: report.Protected, Generation: report.Generation, Lost: adminapi.NewRanges(report.Lost),
	}
	for _, damage := range report.Damaged {
		result.Damaged = append(result.Damaged,
			adminapi.DamagedObject{Key: damage.Key, Code: string(damage.Code), Message: damage.Message})
	}
	return result, t.preferClosedError(err)
}

// preferClosedError replaces the error of repeatable work with the reason why the tenant was closed.
func (t *Tenant) preferClosedError(err error) error {
	closedErr := t.requests.getClosedError()
	if err != nil && closedErr != nil && failure.CodeOf(err) != failure.OutcomeUnknown {
		return closedErr
	}
	return action.MarkTransient(err)
}

// Generations returns the retained generations, oldest first.
func (t *Tenant) Generations(ctx context.Context) ([]adminapi.Generation, error) {
	if err := t.confirmServing(ctx); err != nil {
		return nil, err
	}
	generations, err := t.getBackup().ListGenerations(ctx)
	result := make([]adminapi.Generation, len(generations))
	for index, generation := range generations {
		result[index] = describeGeneration(generation)
	}
	return result, err
}

func describeGeneration(generation manifest.Generation) adminapi.Generation {
	result := adminapi.Generation{
		ID:              generation.ID,
		Reason:          generation.Reason,
		BaseTxid:        generation.Base.Txid,
		BaseTime:        generation.Base.Time.AsTime(),
		BaseChecksum:    generation.Base.Checksum,
		CreatedAt:       generation.CreatedAt.AsTime(),
		SnapshotPending: generation.IsPending(),
		Superseded:      generation.Superseded,
	}
	if parent := generation.Parent; parent != nil {
		result.Parent = &adminapi.Parent{
			Tenant: parent.TenantName, TenantID: parent.Tenant, Generation: parent.Generation, Txid: parent.Txid,
		}
	}
	if generation.Snapshot != nil {
		result.SnapshotBytes = generation.Snapshot.StoredBytes
	}
	for _, stored := range generation.Segments {
		described := adminapi.Segment{Level: stored.Level, Range: adminapi.Range{
			FromTxid: stored.FirstTxid, ToTxid: stored.Last.Txid, FromTime: stored.FirstTime.AsTime(),
			ToTime: stored.Last.Time.AsTime(),
		}}
		for _, object := range stored.Objects {
			described.SizeBytes += object.Size
		}
		result.Segments = append(result.Segments, described)
	}
	return result
}
