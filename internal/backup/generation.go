package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"strings"

	"bilberry.dev/bilberry/internal/backup/compaction"
	"bilberry.dev/bilberry/internal/backup/retention"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// newGenerationID returns a unique identifier that starts with the UTC time.
func newGenerationID(now chain.Time) string {
	return now.AsTime().Format("20060102-150405-") + strings.ToLower(rand.Text()[:12])
}

// StartGeneration commits a generation at the latest transaction. Its snapshot follows in the background.
func (t *Tenant) StartGeneration(ctx context.Context, reason string) error {
	return t.runExplicit(ctx, noLock, func(ctx context.Context) error {
		_, err := t.commitGeneration(ctx, reason, nil)
		return err
	})
}

// commitGeneration appends a generation with a pending snapshot. change, if not
// nil, is applied after that in the same compare-and-swap.
func (t *Tenant) commitGeneration(ctx context.Context, reason string, change func(*manifest.Manifest) error) (generationID string, err error) {
	generationID = newGenerationID(t.service.options.Clock.Now())
	err = t.runLocked(ctx, tailLock, func() error {
		view, err := t.source.CreateSnapshotView(ctx, generationID)
		if err != nil {
			return err
		}
		base := view.Position()
		if err := errors.Join(view.Close(), t.waitUntilStored(ctx, base.Txid)); err != nil {
			return err
		}
		return t.Update(ctx, func(m *manifest.Manifest) error {
			if err := checkNotExpired(m); err != nil || m.FindGeneration(generationID) != nil {
				return err
			}
			parent := newParent(m, m.CurrentGeneration().ID, base)
			m.Generations = append(m.Generations, manifest.Generation{ID: generationID, Parent: &parent, Reason: reason, CreatedAt: t.service.options.Clock.Now(), Base: base})
			if change == nil {
				return nil
			}
			return change(m)
		})
	})
	if err != nil {
		// If the swap still takes effect, the snapshot job finds no view and supersedes the generation.
		removeSnapshotView(t.source, generationID)
	}
	return generationID, err
}

func newParent(m *manifest.Manifest, generationID string, position chain.Position) manifest.Parent {
	return manifest.Parent{Tenant: m.Tenant, TenantName: m.Name, Generation: generationID, Txid: position.Txid, Checksum: position.Checksum}
}

func (t *Tenant) waitUntilStored(ctx context.Context, txid chain.Txid) error {
	if head, _ := t.getStoredHead(t.Manifest()); head.Txid >= txid {
		return nil
	}
	return t.service.options.Stream.WaitPublished(ctx, t.id, txid)
}

func removeSnapshotView(source Source, generationID string) {
	if err := source.RemoveSnapshotView(generationID); err != nil {
		slog.Warn("snapshot view could not be removed", "generation", generationID, "error", err)
	}
}

func (t *Tenant) findRolloverTime(m *manifest.Manifest, _ chain.Time) chain.Time {
	if m.IsDeleted() || m.IsUnrepairable() || m.CurrentGeneration().IsPending() {
		return never
	}
	if compaction.ExceedsReplayBudget(m) {
		return immediately
	}
	rolloverAt, ok := retention.FindRolloverTime(m, t.service.options.Retention)
	return scheduleIf(ok, rolloverAt)
}

func (t *Tenant) rollOverGeneration(ctx context.Context) error {
	reason := manifest.ReasonRetention
	if m := t.Manifest(); !m.IsExpired() && compaction.ExceedsReplayBudget(m) {
		reason = manifest.ReasonReplayCost
	}
	_, err := t.commitGeneration(ctx, reason, nil)
	return err
}
