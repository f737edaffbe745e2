package recovery

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sync/semaphore"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/timerecord"
)

// chainPlan finds the latest state that a tenant's objects lead to. A copy of a live bucket may have a manifest
// without its newest objects, and has the transactions of those in packs and replaced segments.
type chainPlan struct {
	store    objectstore.Store
	manifest *manifest.Manifest
	// sizes is the listing of the tenant's objects.
	sizes map[string]int64
	// isRead has the objects that checkContent has read, and damaged the unusable ones among them.
	isRead  map[string]bool
	damaged map[string]*failure.Error
	sources transactionSources
	// mirrored has pieces only in a mirror.
	mirrored stream.Tail
	// runs has, by first txid, what replaces each segment of manifest that has no objects.
	runs map[chain.Txid]run
	// restorable has the txids that have a path. last is the last of them.
	restorable []chain.Range
	last       chain.Position
	// hasPath is set while the position that the walk has reached restores.
	hasPath bool
	// partial has the runs that lead to last, if they end within a missing segment.
	partial []segment.Ref
	// obstacle is the first unusable object after last, or nil.
	obstacle *failure.Error
	// unusable has the objects that cost points which the manifest does not list as lost.
	unusable []*failure.Error
	// replacedArchives has the damage of the archives that have a substitute, which may be incomplete.
	replacedArchives []*failure.Error
	unreached        *unreachedHistory
}

func (r *recovery) planChain(ctx context.Context, t *tenant, tails *restore.MirrorTails, memory *semaphore.Weighted) (err error) {
	m := t.next
	m.Branches = m.ListBranches()
	plan := &chainPlan{
		store: r.store, manifest: m, runs: map[chain.Txid]run{}, last: m.Compacted,
		isRead: map[string]bool{}, damaged: map[string]*failure.Error{},
	}
	if t.chain = plan; m.IsTombstone() {
		return plan.checkHeldObjects(ctx)
	}
	if plan.mirrored, err = tails.ReadTail(ctx, m); err != nil {
		return err
	}
	plan.sources = r.listSources(m, plan.mirrored.Pieces)
	if err := plan.listObjects(ctx); err != nil {
		return err
	}
	if err = plan.checkContent(ctx, memory); err == nil {
		err = plan.checkHeldObjects(ctx)
	}
	if err == nil {
		err = plan.checkArchives(ctx)
	}
	if err == nil {
		err = plan.walkGenerations(ctx, r.checkFirstBase(plan))
	}
	if err != nil {
		return fmt.Errorf("tenant %q (%s): %w", m.Name, m.Tenant, err)
	}
	if r.isRecovered(t) {
		return nil
	}
	if end := m.CurrentGeneration().End(); len(plan.restorable) == 0 && end.Txid > plan.last.Txid {
		plan.last = end // It restores once the object that its path lacks is back.
	}
	if plan.unreached = plan.findUnreachedHistory(); plan.unreached != nil {
		plan.noteUnusable(plan.obstacle)
		m.Branches = append(m.Branches, manifest.Branch{Revision: t.original.Revision, Last: t.original.Manifest.Compacted})
	}
	return r.truncateManifest(ctx, plan)
}

// checkFirstBase reports whether the base of the manifest's first generation restores without its own snapshot.
// It marks that of a fork which has neither a snapshot nor a path through its source.
func (r *recovery) checkFirstBase(plan *chainPlan) bool {
	m := plan.manifest
	first := &m.Generations[0]
	switch {
	case len(m.Archives) > 0:
		return hasArchivedPath(m, first.GetPrecedingTxid())
	case !first.IsForkBase(m.Tenant):
		return false
	case r.canRestore(*first.Parent):
		if first.Snapshot == nil {
			plan.removeSnapshotMarks(first) // A mirror may have the path that its source has lost.
		}
		return true
	case first.Snapshot == nil && !m.IsSnapshotDamaged(first.ID):
		plan.addMark(first, manifest.KindSnapshot, r.findLossCause(*first.Parent), chain.Range{})
	}
	return false
}

// truncateManifest ends the manifest of plan at its last position.
func (r *recovery) truncateManifest(ctx context.Context, plan *chainPlan) (err error) {
	m, last := plan.manifest, plan.last
	closedTime := last.Time - 1
	if m.Owner.Start == last {
		closedTime = max(closedTime, m.Owner.ClosedTime)
	}
	for _, id := range r.formerStreams {
		closedTime = max(closedTime, r.closures[id].FindClosedTime(m.Tenant, last))
		m.UncertainTimes = clock.MergeRanges(m.UncertainTimes, r.remains[id].UncertainTimes[m.Tenant])
	}
	if m.Mirror != nil {
		if m.AddUncertainTimes(plan.mirrored.UncertainTimes); plan.mirrored.Head == last {
			closedTime = max(closedTime, plan.mirrored.ClosedTime)
		}
	} else if m.UncertainTimes, err = timerecord.ReadRanges(ctx, r.store, m.Tenant, m.UncertainTimes...); err != nil {
		return err
	}
	if err := r.truncateSource(ctx, m, last); err != nil {
		return err
	}
	if (m.Mirror == nil && m.IsFollowing() || m.MayLackPeriods()) && last.Txid > m.Compacted.Txid {
		// The manifest of a copy may be older than its packs, and then lacks the uncaptured periods between their commits.
		m.AddSourcePeriod(manifest.SourcePeriod{IsCaptured: true, Range: chain.Range{
			FromTxid: m.Compacted.Txid, ToTxid: last.Txid, FromTime: m.FindSourceClosedTime(m.Compacted) + 1, ToTime: last.Time - 1,
		}})
	}
	if m.IsFollowing() {
		closedTime = min(closedTime, m.FindSourceClosedTime(last))
	}
	if last.Txid < m.Compacted.Txid {
		m.Garbage = nil // It may have the last copy of later transactions, which the orphan sweep keeps.
	}
	if len(plan.partial) > 0 {
		// The mark of the segment that they replace would list their txids as lost.
		m.Damaged = slices.DeleteFunc(m.Damaged, func(mark manifest.Damage) bool { return mark.Range.FromTxid >= plan.partial[0].FirstTxid })
	}
	m.Unreported = nil // Those findings are of the original's bucket.
	m.EndHistoryAt(last, closedTime)
	current := m.CurrentGeneration()
	current.Segments = append(current.Segments, plan.partial...)
	return verify.UpdateLostRanges(ctx, r.store, m, m.Compacted)
}

func (p *chainPlan) listObjects(ctx context.Context) error {
	p.sizes = map[string]int64{}
	for object, err := range p.store.List(ctx, p.manifest.Tenant.KeyPrefix(), "") {
		if err != nil {
			return fmt.Errorf("list the objects of tenant %s: %w", p.manifest.Tenant, err)
		}
		p.sizes[object.Key] = object.Size
	}
	return nil
}

func (p *chainPlan) walkGenerations(ctx context.Context, isBaseRestorable bool) error {
	m := p.manifest
	p.hasPath = isBaseRestorable
	for index := range m.Generations {
		generation := &m.Generations[index]
		if index > 0 && (generation.Reason == manifest.ReasonRewind || generation.Reason == manifest.ReasonAcceptedLoss) {
			p.hasPath = p.canRestore(generation.Parent.Txid)
		}
		if err := p.checkSnapshot(ctx, generation); err != nil {
			return err
		}
		p.advanceTo(generation.Base.Txid, generation.Base)
		if err := p.checkSegments(ctx, generation); err != nil {
			return err
		}
		limit := chain.Txid(math.MaxUint64)
		if index+1 < len(m.Generations) {
			limit = findEndBefore(m.Generations[index+1])
		}
		if err := p.extendGeneration(ctx, generation, limit); err != nil {
			return err
		}
	}
	return nil
}

// findEndBefore returns the last txid of the generation that precedes next. The parent of a rewind is its target.
func findEndBefore(next manifest.Generation) chain.Txid {
	if next.Reason == manifest.ReasonRewind {
		return next.Base.Txid - 1
	}
	return next.GetPrecedingTxid()
}

// canRestore reports whether txid, which the walk has passed, has a path.
func (p *chainPlan) canRestore(txid chain.Txid) bool {
	if m := p.manifest; len(m.Archives) > 0 && txid < m.Generations[0].Base.Txid {
		return hasArchivedPath(m, txid)
	}
	return slices.ContainsFunc(p.restorable, func(txids chain.Range) bool { return txids.FromTxid <= txid && txid <= txids.ToTxid })
}

// advanceTo records that the txids from first through position restore, if the walk has a path.
func (p *chainPlan) advanceTo(first chain.Txid, position chain.Position) {
	if p.hasPath {
		p.restorable = append(p.restorable, chain.Range{FromTxid: first, ToTxid: position.Txid})
		p.last, p.partial, p.obstacle = position, nil, nil
	}
}

func (p *chainPlan) checkSnapshot(ctx context.Context, generation *manifest.Generation) error {
	if generation.Snapshot == nil {
		return nil
	}
	damage, err := p.findDamage(ctx, manifest.Generation{ID: generation.ID, Snapshot: generation.Snapshot})
	switch {
	case err != nil:
		return err
	case damage == nil:
		p.hasPath = true
		p.removeSnapshotMarks(generation)
	case p.hasPath && !p.manifest.IsSnapshotDamaged(generation.ID):
		generation.Snapshot = nil // It is pending again, and the new owner uploads it from the path to its base.
	default:
		p.addMark(generation, manifest.KindSnapshot, damage, chain.Range{})
	}
	return nil
}

// removeSnapshotMarks keeps a mark of wrong content, which intact objects do not refute.
func (p *chainPlan) removeSnapshotMarks(generation *manifest.Generation) {
	p.manifest.Damaged = slices.DeleteFunc(p.manifest.Damaged, func(mark manifest.Damage) bool {
		return mark.Kind == manifest.KindSnapshot && mark.Generation == generation.ID && !verify.IsMarkOfWrongContent(p.manifest, mark)
	})
}

func (p *chainPlan) addMark(generation *manifest.Generation, kind manifest.ObjectKind, damage *failure.Error, lost chain.Range) {
	if !p.manifest.IsKeyDamaged(damage.Key) && (kind != manifest.KindSnapshot || !p.manifest.IsSnapshotDamaged(generation.ID)) {
		p.noteUnusable(damage)
	}
	verify.AddMarks(p.manifest, []manifest.Damage{{Key: damage.Key, Kind: kind, Code: damage.Code, Generation: generation.ID, Range: lost}})
}

func (p *chainPlan) noteUnusable(damage *failure.Error) {
	if !slices.ContainsFunc(p.unusable, func(other *failure.Error) bool { return other.Key == damage.Key }) {
		p.unusable = append(p.unusable, damage)
	}
}

// endPath records that the walk cannot pass damage, which is nil where the transactions end.
func (p *chainPlan) endPath(damage *failure.Error) {
	if p.hasPath {
		p.hasPath, p.obstacle = false, damage
	}
}

// checkSegments replaces each unusable segment of generation whose transactions the sources have, and marks the others.
func (p *chainPlan) checkSegments(ctx context.Context, generation *manifest.Generation) error {
	var segments []segment.Ref
	previous := generation.Base
	for _, ref := range generation.Segments {
		damage, err := p.findDamage(ctx, manifest.Generation{Segments: []segment.Ref{ref}})
		if err != nil {
			return err
		}
		replacements := []segment.Ref{ref}
		if damage != nil {
			if replacements, err = p.planRuns(ctx, previous, ref.Last.Txid, ref.Level); err != nil {
				return err
			}
		}
		if count := len(replacements); count > 0 && replacements[count-1].Last == ref.Last {
			p.manifest.Damaged = slices.DeleteFunc(p.manifest.Damaged, func(mark manifest.Damage) bool {
				return slices.ContainsFunc(ref.Objects, func(object chain.ObjectRef) bool { return object.Key == mark.Key })
			})
			p.advanceTo(ref.FirstTxid, ref.Last)
		} else {
			if count > 0 && p.hasPath {
				p.advanceTo(ref.FirstTxid, replacements[count-1].Last)
				p.partial = replacements
			}
			p.addMark(generation, manifest.KindSegment, damage,
				chain.Range{FromTxid: ref.FirstTxid, FromTime: ref.FirstTime, ToTxid: ref.Last.Txid, ToTime: ref.Last.Time})
			p.endPath(damage)
			replacements = []segment.Ref{ref}
		}
		segments, previous = append(segments, replacements...), ref.Last
	}
	generation.Segments = segments
	return nil
}

// extendGeneration appends the uncompacted transactions of generation, through limit.
func (p *chainPlan) extendGeneration(ctx context.Context, generation *manifest.Generation, limit chain.Txid) error {
	start := generation.End()
	if start.Txid >= limit {
		return nil
	}
	refs, err := p.planRuns(ctx, start, limit, 1)
	if err != nil {
		return err
	}
	if generation.Segments = append(generation.Segments, refs...); len(refs) > 0 {
		p.advanceTo(start.Txid+1, generation.End())
	}
	end := generation.End()
	if end.Txid >= limit {
		return nil
	}
	damage, err := p.sources.findDamageAfter(ctx, p.manifest, end)
	if err != nil {
		return err
	}
	if limit == math.MaxUint64 {
		if damage == nil && p.mirrored.Damage != nil {
			damage = failure.From(p.mirrored.Damage)
		}
		if len(p.restorable) == 0 {
			p.obstacle = damage
		}
	} else {
		damage = cmp.Or(damage, failure.NewMissing(p.sources.findPackKey(p.manifest, end.Txid+1)))
		if _, isListed := p.manifest.FindLostRange(end.Txid + 1); !isListed || len(refs) > 0 {
			p.addMark(generation, manifest.KindPack, damage, chain.Range{FromTxid: end.Txid + 1, FromTime: end.Time, ToTxid: limit})
		}
	}
	p.endPath(damage)
	return nil
}

// planRuns returns a segment without objects for each run that continues after previous, up to limit.
func (p *chainPlan) planRuns(ctx context.Context, previous chain.Position, limit chain.Txid, level int) (refs []segment.Ref, _ error) {
	for previous.Txid < limit {
		next, err := p.sources.findLongestRun(ctx, previous, limit)
		if err != nil || next.last.Txid <= previous.Txid {
			return refs, err
		}
		p.runs[previous.Txid+1] = next
		refs, previous = append(refs, segment.Ref{Level: level, FirstTxid: previous.Txid + 1, Last: next.last}), next.last
	}
	return refs, nil
}

// writeRuns stores the segments that planRuns has returned, and extends the lineage by their transactions.
func (p *chainPlan) writeRuns(ctx context.Context) error {
	p.manifest.Lineage = p.manifest.GetLineage()
	for index := range p.manifest.Generations {
		generation := &p.manifest.Generations[index]
		var segments []segment.Ref
		for _, ref := range generation.Segments {
			written := []segment.Ref{ref}
			if len(ref.Objects) == 0 {
				var err error
				p.manifest.Lineage.AdvanceTo(ref.FirstTxid-1, p.manifest.Gaps)
				if written, err = p.sources.writeRun(ctx, p.runs[ref.FirstTxid], ref.Level, p.manifest.Lineage); err != nil {
					return err
				}
			}
			segments = append(segments, written...)
		}
		generation.Segments = segments
	}
	return nil
}
