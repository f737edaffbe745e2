package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// maxViewFailureCount is the number of failed snapshot jobs after which a view that does not open counts as lost.
const maxViewFailureCount = 5

var errViewLost = errors.New("the snapshot view is missing or damaged")

// Snapshot starts a generation and returns once its snapshot is committed.
func (t *Tenant) Snapshot(ctx context.Context) error {
	return t.runExplicit(ctx, snapshotLock, func(ctx context.Context) error {
		generationID, err := t.commitGeneration(ctx, manifest.ReasonSnapshot, nil)
		if err != nil {
			return err
		}
		return t.completeSnapshot(ctx, generationID)
	})
}

func (t *Tenant) findSnapshotTime(m *manifest.Manifest, _ chain.Time) chain.Time {
	return scheduleIf(slices.ContainsFunc(m.Generations, manifest.Generation.IsPending), immediately)
}

// completeNextSnapshot uploads the snapshot of a repair, or else the oldest pending one.
func (t *Tenant) completeNextSnapshot(ctx context.Context) error {
	m := t.Manifest()
	if m.Hold != nil && !m.IsUnrepairable() {
		return t.completeSnapshot(ctx, m.Hold.Generation)
	}
	if index := slices.IndexFunc(m.Generations, manifest.Generation.IsPending); index >= 0 {
		return t.completeSnapshot(ctx, m.Generations[index].ID)
	}
	return nil
}

// completeSnapshot returns once generationID, or the generation that supersedes
// it, has a snapshot. The caller holds snapshotLock.
func (t *Tenant) completeSnapshot(ctx context.Context, generationID string) error {
	generation := t.Manifest().FindGeneration(generationID)
	err := t.uploadFromView(ctx, generation)
	if !errors.Is(err, errViewLost) {
		return err
	}
	t.newLogger().Warn("a pending snapshot is rebuilt or superseded", "generation", generationID, "error", err)
	var marks []manifest.Damage
	if generation.Parent.Tenant != t.id {
		// A fork needs exactly this base to become independent of its source.
		if err = t.uploadFromBackup(ctx, *generation); !failure.IsDamage(err) {
			return err
		}
		damage := failure.From(err)
		marks = append(marks, manifest.Damage{Key: damage.Key, Code: damage.Code, Kind: manifest.KindSnapshot, Generation: generationID})
	}
	successorID, err := t.supersedeGeneration(ctx, generationID, marks)
	if findOpenDamage(err) != nil {
		return t.cancelSnapshot(ctx, generationID, marks)
	}
	if err != nil {
		return err
	}
	return t.uploadFromView(ctx, t.Manifest().FindGeneration(successorID))
}

func (t *Tenant) uploadFromView(ctx context.Context, generation *manifest.Generation) error {
	if generation == nil || !generation.IsPending() {
		return nil
	}
	view, err := t.source.OpenSnapshotView(ctx, generation.ID)
	if err != nil {
		if errors.Is(err, fs.ErrNotExist) || ctx.Err() == nil && t.getJobState(jobSnapshot).failureCount >= maxViewFailureCount {
			return fmt.Errorf("%w: %w", errViewLost, err)
		}
		return err
	}
	uploaded, err := t.uploadPages(ctx, *generation, view)
	if err = errors.Join(err, view.Close()); err == nil {
		return t.commitSnapshot(ctx, generation.ID, uploaded)
	}
	if ctx.Err() != nil {
		return err
	}
	// An upload retries store errors until ctx ends, so the source has failed.
	removeSnapshotView(t.source, generation.ID)
	return fmt.Errorf("%w: %w", errViewLost, errors.Join(err, t.source.VerifyLocal(ctx)))
}

// uploadFromBackup restores the generation's base to a scratch file and uploads that.
func (t *Tenant) uploadFromBackup(ctx context.Context, generation manifest.Generation) error {
	options, err := t.buildRestoreOptions(ctx)
	if err != nil {
		return err
	}
	// snapshotLock makes this job the only user of the directory.
	directory := filepath.Join(options.TempDirectory, "rebuild")
	if err := errors.Join(options.FS.RemoveAll(directory), options.FS.Mkdir(directory)); err != nil {
		return err
	}
	defer t.removeScratchPath(directory)
	path := filepath.Join(directory, generation.ID)
	if _, err := t.NewReader().ToFile(ctx, chain.AtTxid(generation.Base.Txid), path, options); err != nil {
		return err
	}
	file, err := vfs.Open(options.FS, path)
	if err != nil {
		return err
	}
	uploaded, err := t.uploadPages(ctx, generation, fileSource{file: file, position: generation.Base, pageSize: t.Manifest().PageSize})
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	return t.commitSnapshot(ctx, generation.ID, uploaded)
}

func (t *Tenant) uploadPages(ctx context.Context, generation manifest.Generation, source chain.PageSource) (manifest.Snapshot, error) {
	if err := checkPosition(source, generation.Base); err != nil {
		return manifest.Snapshot{}, err
	}
	return t.service.uploadSnapshot(ctx, t.id, generation.ID, source, t.getProgressPath(generation.ID))
}

// getProgressPath returns "" if the scratch directory cannot be created. Progress only saves work.
func (t *Tenant) getProgressPath(generationID string) string {
	directory, err := t.createScratchDirectory()
	if err != nil {
		t.newLogger().Warn("snapshot progress is not recorded", "error", err)
		return ""
	}
	return filepath.Join(directory, generationID+".progress")
}

func (t *Tenant) commitSnapshot(ctx context.Context, generationID string, uploaded manifest.Snapshot) error {
	return t.Update(ctx, func(m *manifest.Manifest) error {
		if !m.IsSnapshotPending(generationID) {
			return nil
		}
		m.FindGeneration(generationID).Snapshot = &uploaded
		if m.Hold != nil && m.Hold.Generation == generationID {
			m.Hold = nil
		}
		return nil
	})
}

// supersedeGeneration cancels a pending snapshot and starts a replacement
// generation. The superseded generation's points restore through its parent.
func (t *Tenant) supersedeGeneration(ctx context.Context, generationID string, marks []manifest.Damage) (successorID string, err error) {
	reason := manifest.ReasonSnapshot
	if len(marks) > 0 || t.Manifest().Hold != nil {
		reason = manifest.ReasonRepair
	}
	return t.commitGeneration(ctx, reason, func(m *manifest.Manifest) error {
		if !m.IsSnapshotPending(generationID) {
			return fmt.Errorf("the snapshot of generation %s is no longer pending", generationID)
		}
		m.FindGeneration(generationID).Superseded = true
		if m.Hold != nil && m.Hold.Generation == generationID {
			m.Hold.Generation = m.CurrentGeneration().ID
		}
		return t.recordDamage(ctx, m, marks)
	})
}

// removeFinishedViews removes the local state of the snapshots that are pending in previous and not in current.
func (t *Tenant) removeFinishedViews(previous, current *manifest.Manifest) {
	for _, generation := range previous.Generations {
		if generation.IsPending() && !current.IsSnapshotPending(generation.ID) {
			removeSnapshotView(t.source, generation.ID)
			t.removeScratchPath(t.getProgressPath(generation.ID))
		}
	}
}

func (t *Tenant) removeScratchPath(path string) {
	if err := t.service.options.FS.RemoveAll(path); err != nil {
		slog.Warn("scratch file could not be removed", "path", path, "error", err)
	}
}

// fileSource reads a restored database file.
type fileSource struct {
	file     vfs.File
	position chain.Position
	pageSize int
}

func (s fileSource) Position() chain.Position { return s.position }

func (s fileSource) PageSize() int { return s.pageSize }

func (s fileSource) ReadPages(firstPage uint32, buffer []byte) error {
	_, err := s.file.ReadAt(buffer, int64(firstPage-1)*int64(s.pageSize))
	return err
}
