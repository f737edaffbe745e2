// Package release decides when local log and local files may go, by reading what the store holds in their stead.
package release

import (
	"context"
	"slices"
	"sync"

	"bilberry.dev/bilberry/internal/backup/commit"
	"bilberry.dev/bilberry/internal/backup/compaction"
	"bilberry.dev/bilberry/internal/backup/resources"
	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
)

// Log is a tenant's local log.
type Log interface {
	compaction.Log
	LogIndex
	// ReleaseLog states that the backup needs no local record at or below through. It does not block.
	ReleaseLog(through chain.Txid)
}

// LogIndex tells which transactions a log holds. They need not be consecutive: a restart
// indexes the released records of earlier ownerships again, and damaged records are dropped.
type LogIndex interface {
	// FindLastTxid returns the highest txid up to maxTxid that the log holds, or 0.
	FindLastTxid(maxTxid chain.Txid) chain.Txid
}

// Releaser releases an owner's log. A commit in the manifest is not enough: the segment
// must have been read just before, because the log is the only source of its repair.
type Releaser struct {
	Tenant    *resources.Tenant
	Committer *commit.Committer
	Log       Log
	// FillSkippedRanges writes segments for what Log has of the ranges that compaction has skipped.
	FillSkippedRanges func(context.Context) error

	mutex        sync.Mutex
	releasedTxid chain.Txid
}

// ReleaseNewSegment releases the records of a segment that the swap from previous to current has appended, since
// its writer has just read it back. Whatever had to wait for a snapshot, a repair or a restart is left to ReleaseLog.
func (r *Releaser) ReleaseNewSegment(previous, current *manifest.Manifest) {
	after, through := previous.Compacted.Txid, current.Compacted.Txid
	if through <= after || after != r.getReleasedTxid() || findReleasableTxid(current) != through {
		return
	}
	isFirstNewSegment := func(ref segment.Ref) bool { return ref.FirstTxid == after+1 }
	for _, generation := range current.Generations {
		if slices.ContainsFunc(generation.Segments, isFirstNewSegment) && generation.End().Txid == through {
			r.releaseThrough(through)
		}
	}
}

// FindReleaseTime is the due time of ReleaseLog.
func (r *Releaser) FindReleaseTime(m *manifest.Manifest, _ chain.Time) chain.Time {
	return scheduler.ScheduleIf(findReleasableTxid(m) > r.getReleasedTxid(), scheduler.Immediately)
}

// ReleaseLog reads the segments that cover the releasable part of the log, and then releases it.
func (r *Releaser) ReleaseLog(ctx context.Context) error {
	m := r.Committer.Manifest()
	through := findReleasableTxid(m)
	// The log of an earlier ownership may have what another owner had to skip.
	if slices.ContainsFunc(m.ListSkippedRanges(), func(mark manifest.Damage) bool {
		return overlapsLog(r.Log, mark.Range.FromTxid, mark.Range.ToTxid, through)
	}) {
		if err := r.FillSkippedRanges(ctx); err != nil {
			return err
		}
		m = r.Committer.Manifest()
	}
	err := r.CheckCoveringSegments(ctx, m, through)
	if err == nil {
		r.releaseThrough(through)
	}
	return err
}

// CheckCoveringSegments reads the segments of m that hold unreleased records at or below through.
func (r *Releaser) CheckCoveringSegments(ctx context.Context, m *manifest.Manifest, through chain.Txid) error {
	releasedTxid := r.getReleasedTxid()
	segments, _, err := verify.ListSegments(ctx, r.Tenant.DataStore, m, func(first, last chain.Txid) bool {
		return last > releasedTxid && overlapsLog(r.Log, first, last, through)
	})
	if err != nil {
		return err
	}
	// A marked segment is one that its repair could not rewrite with this log.
	return verify.CheckSegments(ctx, r.Tenant.DataStore, slices.DeleteFunc(segments, m.IsSegmentDamaged)...)
}

// overlapsLog reports whether log holds any of the txids first to last at or below through.
func overlapsLog(log LogIndex, first, last, through chain.Txid) bool {
	return log.FindLastTxid(min(last, through)) >= max(first, 1)
}

func findReleasableTxid(m *manifest.Manifest) chain.Txid {
	if m.Protection() != manifest.Protected {
		return 0
	}
	return m.FindReleasableTxid()
}

func (r *Releaser) getReleasedTxid() chain.Txid {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.releasedTxid
}

func (r *Releaser) releaseThrough(txid chain.Txid) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if txid > r.releasedTxid {
		r.releasedTxid = txid
		r.Log.ReleaseLog(txid)
	}
}
