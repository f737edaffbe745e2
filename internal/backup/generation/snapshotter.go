// Package generation starts a tenant's generations and uploads their snapshots.
package generation

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"bilberry.dev/bilberry/internal/backup/commit"
	"bilberry.dev/bilberry/internal/backup/compaction"
	"bilberry.dev/bilberry/internal/backup/published"
	"bilberry.dev/bilberry/internal/backup/resources"
	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/snapshot"
)

// maxViewFailureCount is the number of failed snapshot jobs after which a view that does not open counts as lost.
const maxViewFailureCount = 5

var (
	errViewLost        = errors.New("the snapshot view is missing or damaged")
	errCancelled       = errors.New("the snapshot is cancelled")
	errYieldedToRepair = errors.New("the upload keeps failing, and continues after the snapshot of a repair")
)

// ErrNoHydrationSpace marks an error of Database.OpenSnapshotView that leaves the view intact, however often it repeats.
var ErrNoHydrationSpace = errors.New("the node has no disk space for the absent pages")

// View is an immutable state of the live database.
type View interface {
	chain.PageSource
	Close() error
}

// Database is a tenant's live database. It must be safe for concurrent use.
type Database interface {
	// CreateSnapshotView preserves the latest durable state, across restarts, until RemoveSnapshotView.
	CreateSnapshotView(ctx context.Context, generationID string) (View, error)
	// OpenSnapshotView returns fs.ErrNotExist after a change of owner or disk.
	OpenSnapshotView(ctx context.Context, generationID string) (View, error)
	RemoveSnapshotView(generationID string) error
	// VerifyLocal hashes the live database and rebuilds it if it is damaged.
	VerifyLocal(ctx context.Context) error
}

// Snapshotter commits generations, and then their snapshots.
type Snapshotter struct {
	Tenant    *resources.Tenant
	Committer *commit.Committer
	Chain     *published.Chain
	Position  *published.Position
	Database  Database
	// TailLock keeps level-1 compaction from passing the base of an uncommitted generation.
	TailLock scheduler.Lock
	// ScratchLock is held while the scratch directory has a restored database.
	ScratchLock scheduler.Lock
	// FindRetentionRollover returns when the current generation must end so that it can expire.
	FindRetentionRollover func(*manifest.Manifest) chain.Time
	// CountFailures returns the number of consecutive failures of the job CompleteNextSnapshot.
	CountFailures       func() int
	RequestVerification func()
	// ReportAncestorDamage passes on the damage that keeps a fork from copying its base.
	ReportAncestorDamage func(key string)

	baseCopy baseCopyState

	mutex sync.Mutex
	// failedIDs lists the generations whose commit has failed, but may still take effect.
	failedIDs []string
}

// NewID returns a unique generation identifier that starts with the UTC time.
func NewID(now chain.Time) string {
	return now.AsTime().Format(manifest.GenerationTimeLayout) + "-" + newRandomSuffix()
}

func newRandomSuffix() string { return strings.ToLower(rand.Text()[:12]) }

// CommitGeneration appends a generation with a pending snapshot at the latest transaction.
// change, if not nil, is applied after that in the same compare-and-swap.
func (s *Snapshotter) CommitGeneration(
	ctx context.Context, reason string, change func(*manifest.Manifest) error,
) (string, error) {
	return s.commitGeneration(ctx, reason, func() error { return nil }, change)
}

// CommitRestoreGeneration is CommitGeneration before an in-place restore. It calls stopWriters
// once it holds TailLock, so that writers do not wait for a running compaction.
func (s *Snapshotter) CommitRestoreGeneration(ctx context.Context, stopWriters func() error, change func(*manifest.Manifest) error) error {
	_, err := s.commitGeneration(ctx, manifest.ReasonRestore, stopWriters, change)
	return err
}

func (s *Snapshotter) commitGeneration(
	ctx context.Context, reason string, beforeView func() error, change func(*manifest.Manifest) error,
) (string, error) {
	id := NewID(s.Tenant.Clock.Now())
	if reason == manifest.ReasonRestore {
		id += manifest.UndoSuffix
	}
	err := s.TailLock.Run(ctx, func() error {
		if err := beforeView(); err != nil {
			return err
		}
		view, err := s.Database.CreateSnapshotView(ctx, id)
		if err != nil {
			return err
		}
		base := view.Position()
		if err := errors.Join(view.Close(), s.Chain.WaitUntilStored(ctx, base.Txid)); err != nil {
			return err
		}
		return s.Committer.Update(ctx, func(m *manifest.Manifest) error {
			if err := commit.CheckNotExpired(m); err != nil || m.FindGeneration(id) != nil {
				return err
			}
			m.StopSharing() // A fork that stores a whole database has no reason to depend on its source.
			parent := m.NewParent(m.CurrentGeneration().ID, base)
			m.Generations = append(m.Generations, manifest.Generation{
				ID: id, Parent: &parent, Reason: reason, CreatedAt: s.Tenant.Clock.Now(), Base: base,
			})
			if change == nil {
				return nil
			}
			return change(m)
		})
	})
	if err != nil {
		s.removeUncommittedViews(id)
	}
	return id, err
}

// removeUncommittedViews waits for a later call while a swap is unresolved: that may still commit
// a generation whose view is the only copy of its base.
func (s *Snapshotter) removeUncommittedViews(failedIDs ...string) {
	var resolvedIDs []string
	s.mutex.Lock()
	if s.failedIDs = append(s.failedIDs, failedIDs...); s.Committer.FindResolveTime(nil, 0) == scheduler.Never {
		resolvedIDs, s.failedIDs = s.failedIDs, nil
	}
	s.mutex.Unlock()
	for _, id := range slices.DeleteFunc(resolvedIDs, s.Committer.Manifest().IsSnapshotPending) {
		RemoveView(s.Database, id)
	}
}

// FindRebuildDamage returns the damage that kept CommitGeneration from rebuilding an absent database, or nil.
func FindRebuildDamage(err error) *failure.Error {
	// A Database may have wrapped the damage in another code.
	for ; err != nil; err = errors.Unwrap(err) {
		if failure.IsDamage(err) {
			return failure.From(err)
		}
	}
	return nil
}

// FindRolloverTime is the due time of RollOver.
func (s *Snapshotter) FindRolloverTime(m *manifest.Manifest, _ chain.Time) chain.Time {
	if m.IsDeleted() || m.Protection() == manifest.Unrepairable || m.CurrentGeneration().IsPending() {
		return scheduler.Never
	}
	if compaction.ExceedsReplayBudget(m) {
		return scheduler.Immediately
	}
	return s.FindRetentionRollover(m)
}

// RollOver ends a generation that is too old or too costly to replay.
func (s *Snapshotter) RollOver(ctx context.Context) error {
	reason := manifest.ReasonRetention
	if m := s.Committer.Manifest(); !m.IsTombstone() && compaction.ExceedsReplayBudget(m) {
		reason = manifest.ReasonReplayCost
	}
	_, err := s.CommitGeneration(ctx, reason, nil)
	return err
}

// FindSnapshotTime is the due time of CompleteNextSnapshot.
func (s *Snapshotter) FindSnapshotTime(m *manifest.Manifest, _ chain.Time) chain.Time {
	return scheduler.ScheduleIf(slices.ContainsFunc(m.Generations, manifest.Generation.IsPending), scheduler.Immediately)
}

// CompleteNextSnapshot is CompleteSnapshot for a repair's generation, or else for the next pending one.
func (s *Snapshotter) CompleteNextSnapshot(ctx context.Context) (err error) {
	if m := s.Committer.Manifest(); m.RepairGeneration() == nil {
		next := s.findNextPending(m)
		if next == nil {
			return nil
		}
		if err = s.CompleteSnapshot(ctx, next.ID); !errors.Is(err, errYieldedToRepair) {
			return err
		}
	}
	if repair := s.Committer.Manifest().RepairGeneration(); repair != nil {
		return s.CompleteSnapshot(ctx, repair.ID)
	}
	return err
}

// CompleteSnapshot is RequireSnapshot, but also returns nil once it has cancelled the snapshot.
func (s *Snapshotter) CompleteSnapshot(ctx context.Context, generationID string) error {
	if err := s.RequireSnapshot(ctx, generationID); !errors.Is(err, errCancelled) {
		return err
	}
	return nil
}

// RequireSnapshot returns nil once generationID, or the generation that supersedes it, has a snapshot. If the
// database is lost, it cancels the snapshot and returns that damage. The caller makes one call at a time.
// An upload that keeps failing yields to that of a repair.
func (s *Snapshotter) RequireSnapshot(ctx context.Context, generationID string) error {
	uploadCtx, cancel := progress.WithYield(ctx, func() bool {
		m := s.Committer.Manifest()
		// Once generationID is superseded, the upload is that of its successor, which may be the repair.
		return m.RepairGeneration() != nil && m.RepairGeneration().ID != generationID && m.IsSnapshotPending(generationID)
	})
	defer cancel()
	err := s.storeSnapshot(uploadCtx, generationID)
	if err != nil && ctx.Err() == nil && progress.HasYielded(uploadCtx) {
		return failure.Errorf(failure.Unavailable, "snapshot of generation %s: %w: %s", generationID, errYieldedToRepair, context.Cause(uploadCtx).Error())
	}
	return err
}

func (s *Snapshotter) storeSnapshot(ctx context.Context, generationID string) error {
	generation := s.Committer.Manifest().FindGeneration(generationID)
	err := s.uploadFromView(ctx, generation)
	if !errors.Is(err, errViewLost) {
		return err
	}
	s.Tenant.NewLogger().Warn("a pending snapshot is rebuilt or superseded", "generation", generationID, "error", err)
	var marks []manifest.Damage
	if generation.IsForkBase(s.Tenant.ID) {
		// A fork needs exactly this base to become independent of its source.
		uploaded, err := s.copyForkBase(ctx, generation)
		if err == nil {
			return s.commitSnapshot(ctx, generationID, uploaded)
		}
		if !failure.IsDamage(err) {
			return err
		}
		damage := failure.From(err)
		s.ReportAncestorDamage(damage.Key)
		marks = append(marks, manifest.Damage{
			Key: damage.Key, Code: damage.Code, Kind: manifest.KindSnapshot, Generation: generationID,
		})
	} else if generation.Reason == manifest.ReasonRewind {
		// Without this snapshot, the commits up to the next one would depend on the old objects of the target.
		uploaded, err := s.copyRewindBase(ctx, generation)
		if err == nil {
			return s.commitSnapshot(ctx, generationID, uploaded)
		}
		if !failure.IsDamage(err) && !errors.Is(err, snapshot.ErrSourceDamaged) {
			return err
		}
		defer s.RequestVerification()
	}
	successorID, err := s.supersedeGeneration(ctx, generationID, marks)
	if damage := FindRebuildDamage(err); damage != nil {
		if err := s.cancelSnapshot(ctx, generationID, marks); err != nil {
			return err
		}
		return fmt.Errorf("%w: %w", errCancelled, damage)
	}
	if err != nil {
		return err
	}
	return s.uploadFromView(ctx, s.Committer.Manifest().FindGeneration(successorID))
}

func (s *Snapshotter) uploadFromView(ctx context.Context, generation *manifest.Generation) error {
	if generation == nil || !generation.IsPending() {
		return nil
	}
	view, err := s.Database.OpenSnapshotView(ctx, generation.ID)
	if err != nil {
		mayBeLost := ctx.Err() == nil && !errors.Is(err, ErrNoHydrationSpace)
		if errors.Is(err, fs.ErrNotExist) || (mayBeLost && s.CountFailures() >= maxViewFailureCount) {
			return fmt.Errorf("%w: %w", errViewLost, err)
		}
		return err
	}
	uploaded, err := Upload(ctx, s.Tenant, generation.ID, generation.Base, view, s.getProgressPath(generation.ID))
	if err = errors.Join(err, view.Close()); err == nil {
		return s.commitSnapshot(ctx, generation.ID, uploaded)
	}
	if ctx.Err() != nil {
		return err
	}
	// An upload retries store errors until ctx ends, so the source has failed.
	RemoveView(s.Database, generation.ID)
	return fmt.Errorf("%w: %w", errViewLost, errors.Join(err, s.Database.VerifyLocal(ctx)))
}

func (s *Snapshotter) commitSnapshot(ctx context.Context, generationID string, uploaded manifest.Snapshot) error {
	return s.Committer.Update(ctx, func(m *manifest.Manifest) error {
		if !m.IsSnapshotPending(generationID) {
			return nil
		}
		generation := m.FindGeneration(generationID)
		if generation.Snapshot = &uploaded; generation == m.RepairGeneration() {
			m.MarkProtected()
		}
		return s.Chain.RecordDamage(ctx, m, nil)
	})
}

// supersedeGeneration cancels a pending snapshot and starts a replacement
// generation. The superseded generation's points restore through its parent.
func (s *Snapshotter) supersedeGeneration(
	ctx context.Context, generationID string, marks []manifest.Damage,
) (string, error) {
	reason := manifest.ReasonSnapshot
	if superseded := s.Committer.Manifest().FindGeneration(generationID); superseded != nil && superseded.Reason == manifest.ReasonRepair {
		reason = superseded.Reason
	}
	if len(marks) > 0 || s.Committer.Manifest().Protection() != manifest.Protected {
		reason = manifest.ReasonRepair
		resume := s.Position.Pause() // The position must not pass the hold while that is being committed.
		defer resume()
	}
	return s.CommitGeneration(ctx, reason, func(m *manifest.Manifest) error {
		if !m.IsSnapshotPending(generationID) {
			return fmt.Errorf("the snapshot of generation %s is no longer pending", generationID)
		}
		generation, successorID := m.FindGeneration(generationID), m.CurrentGeneration().ID
		generation.Superseded = true
		if generation == m.RepairGeneration() || (len(marks) > 0 && m.Protection() != manifest.Repairing) {
			txid, time := s.Position.Get()
			m.MarkRepairing(txid, time, successorID)
		}
		return s.Chain.RecordDamage(ctx, m, marks)
	})
}

// cancelSnapshot ends a pending snapshot that has no source, and lets verification find the damage.
func (s *Snapshotter) cancelSnapshot(ctx context.Context, generationID string, marks []manifest.Damage) error {
	s.Position.Freeze(nil)
	defer s.RequestVerification()
	return s.Committer.Update(ctx, func(m *manifest.Manifest) error {
		if !m.IsSnapshotPending(generationID) {
			return nil
		}
		m.FindGeneration(generationID).Superseded = true
		return s.Chain.RecordUnrepairable(ctx, m, marks)
	})
}

// RemoveFinishedViews removes the local state of the snapshots that are pending in previous and not in current.
func (s *Snapshotter) RemoveFinishedViews(previous, current *manifest.Manifest) {
	s.removeUncommittedViews()
	for _, generation := range previous.Generations {
		if generation.IsPending() && !current.IsSnapshotPending(generation.ID) {
			RemoveView(s.Database, generation.ID)
			s.removeScratchPath(s.getProgressPath(generation.ID))
			if directory, err := s.Tenant.CreateScratchDirectory(); err == nil && generation.IsForkBase(s.Tenant.ID) {
				s.removeScratchPath(filepath.Join(directory, forkBaseDirectory))
			}
		}
	}
}
