package tenant

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/backup/generation"
	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

// A restore that would rewrite much of the database switches instead: one manifest change gives the target's state the
// next txid, and the tenant is loaded again. That retires its files, and serves sparse ones.

// minSwitchShare is the inverse of the smallest share of the pages for which a restore switches.
// Below it, the transaction holds up writers for less time than a hydration slows them.
const minSwitchShare = 8

// maxPausedTailBytes is as much of the stream as a switch compacts while requests wait.
const maxPausedTailBytes = 1 << 20

var errSwitchRefused = errors.New("it could not switch to the target's state")

// baseSwitch is the part of a restoration that switches.
type baseSwitch struct {
	parent manifest.Parent
	// space keeps the disk space of the new files until they are installed.
	space *resource.Reservation
	// commitTail adds the segment of the last transactions to a manifest.
	commitTail func(*manifest.Manifest) error
	// isCommitted is set once the manifest has the rewind.
	isCommitted bool
}

// findSwitchPageCount returns the number of differing pages from which the restore switches, or 0 if it must not.
func (r *restoration) findSwitchPageCount() int {
	t, current := r.tenant, r.tenant.getBackup().Manifest()
	minBytes := t.host.Config.RewindSwitchBytes
	if !r.options.maySwitch || minBytes == 0 || !t.host.isUpgraded() || !r.target.isOwnPoint() ||
		current.IsBeforeHistory(r.target.position.Txid) || current.DependsOnSource() || current.PendingName != nil || !t.getBackup().GetStatus().Protected {
		return 0
	}
	return max(int(minBytes/int64(current.PageSize)), int(r.target.position.PageCount/minSwitchShare), 1)
}

// hasDamagedRewindBase reports whether the tenant lacks pages that a damaged target of its last switch cannot provide.
// No copy of that state is intact, and only another switch leaves it.
func (r *restoration) hasDamagedRewindBase() bool {
	t, headTxid := r.tenant, r.tenant.log.Head().Txid
	_, isAtRewind := t.getBackup().Manifest().FindRewind(headTxid-1, headTxid)
	return r.options.maySwitch && r.target.isOwnPoint() && len(t.getBackup().Manifest().Rewinds) > 0 &&
		(!t.executor.local.IsHydrated() || isAtRewind && !t.executor.local.HasFiles()) &&
		(t.executor.hydration.GetDamage() != nil || t.getBackup().Manifest().Protection() == manifest.Unrepairable)
}

// prepareSwitch does what needs no pause. It returns errSwitchRefused if the disk has no space for a second copy.
func (r *restoration) prepareSwitch(ctx context.Context, needsProof bool) error {
	t, target := r.tenant, r.target.position
	r.baseSwitch = &baseSwitch{space: t.host.Resources.Disk.NewReservation(t.share)}
	sizeBytes := int64(target.PageCount) * int64(t.getBackup().Manifest().PageSize+chain.ChecksumSize)
	if err := r.baseSwitch.space.GrowWithPriority(resource.Normal, sizeBytes); err != nil {
		return t.newSwitchRefusal(err)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		r.baseSwitch.parent, err = t.getBackup().FindParent(ctx, target)
		return err
	})
	if tailBytes, _ := t.host.Stream.Uncompacted(t.id); tailBytes > maxPausedTailBytes || len(t.getBackup().Manifest().FormerOwners) > 0 {
		group.Go(func() error {
			head, _ := t.getBackup().StoredHead()
			return t.getBackup().CoverLog(ctx, head.Txid)
		})
	}
	// The state that a switch has replaced may be only in retired files, which wait for the hydration.
	if _, isUndoPoint := t.getBackup().Manifest().FindRewind(target.Txid, target.Txid+1); isUndoPoint || needsProof {
		group.Go(func() error { return t.getBackup().ProveUndoPoint(ctx, target) })
	}
	return group.Wait()
}

func (t *Tenant) newSwitchRefusal(cause error) error {
	return failure.Errorf(failure.Unavailable, "tenant %q is unchanged, because %w: %s", t.name, errSwitchRefused, cause.Error())
}

// preserveDetachedState leaves the last state in the database file, in segments, and on the standby if the proof uses that.
func (r *restoration) preserveDetachedState(ctx context.Context) error {
	t, undo := r.tenant, r.GetEnd()
	if r.undoTxid = undo.Txid; r.HasUncheckedCommits() {
		return t.newSwitchRefusal(errors.New("a slow answer of the store may hide a pause of the clock"))
	}
	ctx, cancel := context.WithTimeoutCause(ctx, generationTimeout, t.newPreservationTimeout())
	defer cancel()
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		if r.baseSwitch.commitTail, err = t.getBackup().PrepareTail(groupCtx, undo.Txid); failure.IsDamage(err) {
			return t.newSwitchRefusal(err)
		}
		return err
	})
	if !r.hasDamagedRewindBase() {
		group.Go(func() error {
			return t.database.withPages(groupCtx, func(pages *pagestore.Store) error { return pages.Checkpoint(groupCtx) })
		})
		group.Go(func() error {
			isProved, err := r.proof.proveLaterCommits(groupCtx, undo)
			if err == nil && !isProved {
				err = t.getBackup().CoverLog(groupCtx, undo.Txid)
			}
			return errors.Join(err, r.proof.checkNotLost(undo.Txid))
		})
	}
	err := group.Wait()
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func (r *restoration) commitSwitch(ctx context.Context) (lifecycle.Event, error) {
	t, target := r.tenant, r.target.position
	now, previous := t.host.Clock.Now(), t.getBackup().Manifest().Owner
	generationID := generation.NewID(now)
	t.GetOwnership().RecordStart(r.undoTxid)
	var refusal error
	var isSent bool
	result, err := r.CommitChange(func(next *manifest.Manifest) error {
		if refusal = r.baseSwitch.commitTail(next); refusal == nil {
			refusal = r.checkSwitch(next)
		}
		if refusal != nil {
			return failure.Errorf(failure.Conflict, "%s", refusal.Error())
		}
		isSent = true
		next.AddRewind(r.baseSwitch.parent, target.PageCount, r.GetClosedTime(), generationID, now)
		if key := r.options.idempotencyKey; key != "" {
			next.AddRestoreRecord(r.target.newRecord(r.undoTxid, key))
		}
		return verify.UpdateLostRanges(ctx, t.host.Store, next, next.Compacted)
	})
	// An attempt without a response may have taken effect.
	if current := t.getBackup().Manifest(); current.FindGeneration(generationID) != nil {
		r.baseSwitch.isCommitted = true
		t.GetOwnership().RecordConfirmedTxid(current.Owner.Start.Txid)
		t.host.RecordHandoff(t.id, current.Owner.Epoch)
		// The load of an attached tenant needs no further manifest write. After an error here it makes one.
		_ = t.log.Attach(ctx, current.Owner.Epoch, current.Owner.Start, current.Owner.ClosedTime)
		return action.ClassifyError(nil)
	}
	if refusal != nil && !isSent && t.getBackup().Manifest().Owner == previous {
		return lifecycle.Event{Kind: lifecycle.Refused}, t.newSwitchRefusal(refusal)
	}
	return result, err
}

// checkSwitch repeats, on the manifest that is replaced, the checks that an expiry or a repair may have outdated.
func (r *restoration) checkSwitch(current *manifest.Manifest) error {
	target := r.target.position.Txid
	if err := restore.CheckRetained(current, chain.AtTxid(target)); err != nil {
		return err
	}
	if current.IsBeforeHistory(target) {
		return fmt.Errorf("only a mark keeps txid %d, and a generation cannot link to held objects", target)
	}
	if lost, isLost := current.FindLostRange(target); isLost {
		return lost.Err()
	}
	if current.Compacted.Txid != r.undoTxid {
		return fmt.Errorf("its segments end at txid %d, expected %d", current.Compacted.Txid, r.undoTxid)
	}
	return nil
}
