// Package repair runs a tenant's verification, and repairs or records the damage that it finds.
package repair

import (
	"cmp"
	"context"
	"time"

	"bilberry.dev/bilberry/internal/backup/commit"
	"bilberry.dev/bilberry/internal/backup/compaction"
	"bilberry.dev/bilberry/internal/backup/generation"
	"bilberry.dev/bilberry/internal/backup/published"
	"bilberry.dev/bilberry/internal/backup/resources"
	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/backup/scrub"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// Repairer makes a broken chain whole again.
//
// A tenant is unrepairable while it has no usable local files and its backup cannot
// rebuild them. Its loss is listed, and its position is frozen in case the files or the
// damaged object return: a later commit or verification then repairs the chain.
type Repairer struct {
	Tenant      *resources.Tenant
	Committer   *commit.Committer
	Chain       *published.Chain
	Position    *published.Position
	Compactor   *compaction.Compactor
	Snapshotter *generation.Snapshotter
	Scrubber    *scrub.Scrubber
	// RewriteLock is held from the upload of a replacement to its commit.
	RewriteLock scheduler.Lock
	// PreemptRewrites cancels the background job that holds RewriteLock, since a merge of layers takes up to a minute.
	PreemptRewrites func()
	GCGrace         time.Duration
}

// findAffectedRanges returns the points that found may make unrestorable, and those that are already lost.
func (r *Repairer) findAffectedRanges(ctx context.Context, found scrub.Result) ([]manifest.LostRange, error) {
	m := r.Committer.Manifest().Clone()
	var marks []manifest.Damage
	for _, key := range found.ListKeys() {
		if isAncestorDamage(m, found, key) && m.DependsOnSource() {
			marks = append(marks, manifest.Damage{Key: key, Kind: manifest.KindSnapshot, Generation: m.Generations[0].ID})
			break
		}
	}
	for _, object := range found.Objects {
		mark := manifest.Damage{Key: object.Key, Kind: object.Kind, Generation: object.Generation}
		switch {
		case object.Segment != nil:
			mark.Range = chain.Range{FromTxid: object.Segment.FirstTxid, FromTime: object.Segment.FirstTime}
		case object.Archive != nil && object.IsUnreadableList:
			mark.Range = object.Archive.GetRange()
		case object.Archive != nil:
			continue
		}
		marks = append(marks, mark)
	}
	if found.IsTailDamaged {
		marks = append(marks, manifest.Damage{Range: chain.Range{FromTxid: m.Compacted.Txid + 1, FromTime: m.Compacted.Time + 1}})
	}
	for _, txid := range found.WrongTxids {
		marks = append(marks, manifest.Damage{Range: chain.Range{FromTxid: txid, FromTime: m.OldestBase().Time}})
	}
	err := r.Chain.RecordDamage(ctx, m, marks)
	return m.Lost, err
}

// isAncestorDamage reports whether the finding at key is an object that the fork m reads from another tenant.
func isAncestorDamage(m *manifest.Manifest, found scrub.Result, key string) bool {
	_, hasOwner := findObjectOwner(key)
	return len(listOtherOwners(m, key)) > 0 && (hasOwner || !found.IsTailDamaged)
}

// repairChain replaces the objects that have another copy, marks the rest, and starts a generation from
// the live database. If that cannot be opened, it adds the cause to found.Findings and records the loss.
func (r *Repairer) repairChain(ctx context.Context, found scrub.Result) error {
	r.PreemptRewrites()
	return r.RewriteLock.Run(ctx, func() error {
		marks, err := r.replaceObjects(ctx, found)
		if err != nil {
			return err
		}
		for _, txid := range found.WrongTxids {
			mark, err := r.Scrubber.LocateWrongContent(ctx, txid)
			if err != nil {
				return err
			}
			if mark != nil {
				marks = append(marks, *mark)
			}
		}
		var base chain.Position
		_, err = r.Snapshotter.CommitGeneration(ctx, manifest.ReasonRepair, func(m *manifest.Manifest) error {
			txid, time := r.Position.Get()
			base = m.CurrentGeneration().Base
			m.MarkRepairing(txid, time, m.CurrentGeneration().ID)
			return r.Chain.RecordDamage(ctx, m, marks)
		})
		if damage := generation.FindRebuildDamage(err); damage != nil {
			found.Findings[damage.Key] = cmp.Or(found.Findings[damage.Key], damage)
			return r.recordLoss(ctx, marks)
		}
		if err != nil {
			return err
		}
		// Compaction uploads again what the local log still has of a damaged pack.
		if err := r.Compactor.CompactTail(ctx, base.Txid, r.skipToNextGeneration); err != nil {
			return err
		}
		return r.recordMarks(ctx, nil)
	})
}

func (r *Repairer) recordMarks(ctx context.Context, marks []manifest.Damage) error {
	return r.Committer.Update(ctx, func(m *manifest.Manifest) error { return r.Chain.RecordDamage(ctx, m, marks) })
}

// replaceObjects returns the marks for the objects that it could not replace.
func (r *Repairer) replaceObjects(ctx context.Context, found scrub.Result) ([]manifest.Damage, error) {
	var marks []manifest.Damage
	var template *manifest.Damage
	var previous verify.Object
	for _, object := range found.Objects {
		// The objects of one snapshot, segment or archive are consecutive and share one outcome.
		var err error
		switch isContinuation := object.IsPartOf(previous); {
		case isContinuation && object.Kind == manifest.KindSnapshot:
			continue
		case isContinuation:
		case object.Kind == manifest.KindSnapshot:
			template = &manifest.Damage{}
		case object.Kind == manifest.KindSegment:
			template, err = r.replaceSegment(ctx, object.Generation, *object.Segment)
		default:
			template, err = r.replaceArchive(ctx, *object.Archive)
		}
		if err != nil {
			return nil, err
		}
		if previous = object; template != nil {
			mark := *template
			mark.Key, mark.Kind, mark.Generation = object.Key, object.Kind, object.Generation
			mark.Code = found.Findings[object.Key].Code
			marks = append(marks, mark)
		}
	}
	return marks, nil
}

// recordLoss records marks and the damaged packs without starting a generation. The pieces
// after the last snapshot's first gap stay uncompacted, since they have no other copy.
func (r *Repairer) recordLoss(ctx context.Context, marks []manifest.Damage) error {
	m := r.Committer.Manifest()
	if err := commit.CheckNotExpired(m); err != nil {
		return err
	}
	latestBase, generationID := m.Generations[m.FindLatestSnapshotIndex()].Base, m.CurrentGeneration().ID
	if err := r.Compactor.CompactTail(ctx, latestBase.Txid, r.skipToNextGeneration); err != nil {
		return err
	}
	head := r.Chain.FindHead(r.Committer.Manifest()).Position
	if err := r.Compactor.CompactTail(ctx, head.Txid, compaction.ReturnDamage); failure.IsDamage(err) {
		m, cause := r.Committer.Manifest(), failure.From(err)
		marks = append(marks, manifest.Damage{
			Key: cause.Key, Code: cause.Code, Kind: manifest.KindPack, Generation: generationID,
			Range: chain.Range{FromTxid: m.Compacted.Txid + 1, FromTime: m.Compacted.Time + 1, ToTxid: head.Txid, ToTime: head.Time},
		})
	} else if err != nil {
		return err
	}
	return r.Committer.Update(ctx, func(m *manifest.Manifest) error { return r.Chain.RecordUnrepairable(ctx, m, marks) })
}

// repairHistoryObjects replaces the objects of findings that have another copy, and marks the rest.
func (r *Repairer) repairHistoryObjects(ctx context.Context, findings verify.Findings) error {
	if len(findings) == 0 {
		return nil
	}
	var found scrub.Result
	r.PreemptRewrites()
	err := r.RewriteLock.Run(ctx, func() (err error) {
		if found, err = r.Scrubber.SelectReferenced(ctx, findings); err != nil {
			return err
		}
		marks, err := r.replaceObjects(ctx, found)
		if err != nil {
			return err
		}
		return r.recordMarks(ctx, marks)
	})
	if err != nil {
		return err
	}
	return r.narrowSegmentMarks(ctx, found)
}

// narrowSegmentMarks reviews the new marks of found, because later layers may replace the pages of a damaged block.
func (r *Repairer) narrowSegmentMarks(ctx context.Context, found scrub.Result) error {
	var keys []string
	for _, object := range found.Objects {
		if object.Kind == manifest.KindSegment && r.Committer.Manifest().IsKeyDamaged(object.Key) {
			keys = append(keys, object.Key)
		}
	}
	_, err := r.reviewMarks(ctx, keys)
	return err
}

// reviewMarks commits the present state of the marked objects at keys, and returns those that need a repair.
func (r *Repairer) reviewMarks(ctx context.Context, keys []string) (verify.Findings, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	if err := r.recoverMarkedLayers(ctx, keys); err != nil {
		return nil, err
	}
	review, err := r.Scrubber.ReviewMarks(ctx, keys)
	if err != nil {
		return nil, err
	}
	return review.Findings, r.Committer.Update(ctx, func(m *manifest.Manifest) error {
		review.ApplyTo(m)
		return r.Chain.RecordDamage(ctx, m, nil)
	})
}

// recoverLostRanges rewrites what has a copy outside the chain: skipped transactions, and the oldest snapshot.
func (r *Repairer) recoverLostRanges(ctx context.Context) error {
	if err := r.recoverGaps(ctx, nil); err != nil {
		return err
	}
	// A mark stays until it expires, and must not make each verification wait for the merges that hold RewriteLock.
	m := r.Committer.Manifest()
	if len(m.ListSkippedRanges())+len(m.SkippedData.Owners) == 0 && !r.Snapshotter.MayRebuildOldestSnapshot(ctx) {
		return nil
	}
	return r.RewriteLock.Run(ctx, func() error {
		if err := r.fillSkippedRanges(ctx); err != nil {
			return err
		}
		return r.Snapshotter.RebuildOldestSnapshot(ctx)
	})
}
