package backup

import (
	"context"
	"errors"
	"slices"

	"bilberry.dev/bilberry/internal/backup/compaction"
	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/segmentstore"
)

// Compact returns once everything that was published before the call is in top-level segments.
// It plans again if an earlier unresolved swap has replaced its inputs.
func (t *Tenant) Compact(ctx context.Context) error {
	return t.runExplicit(ctx, rewriteLock, func(ctx context.Context) error {
		head, _ := t.getStoredHead(t.Manifest())
		if err := t.compactTail(ctx, head.Txid, returnDamage); err != nil {
			return err
		}
		for {
			merge, ok := compaction.PlanMerge(t.Manifest(), head.Txid)
			if !ok {
				return nil
			}
			if err := t.mergeSegments(ctx, merge); err != nil && !errors.Is(err, compaction.ErrStale) {
				return err
			}
		}
	})
}

func (t *Tenant) findCompactionTime(m *manifest.Manifest, _ chain.Time) chain.Time {
	options := t.service.options
	byteCount, oldest := options.Stream.Uncompacted(t.id)
	head, _ := t.getStoredHead(m)
	switch {
	case isTailLost(m):
		return never
	case len(m.FormerOwners) > 0:
		return immediately
	case head.Txid == m.Compacted.Txid:
		return never
	case byteCount >= options.CompactionBytes:
		return immediately
	}
	return oldest.Add(options.CompactionInterval*3/4 + scheduler.ComputePhase(t.id, options.CompactionInterval/2))
}

// compactNextBatch writes one level-1 segment, so a tenant with a backlog returns to the end of the queue.
func (t *Tenant) compactNextBatch(ctx context.Context) error {
	head, _ := t.getStoredHead(t.Manifest())
	if err := t.compactBatch(scheduler.WithClass(ctx, scheduler.LogCompaction), head.Txid, returnDamage); err != nil || len(t.Manifest().FormerOwners) == 0 {
		return err
	}
	return t.Update(ctx, func(m *manifest.Manifest) error {
		compaction.DropFormerOwners(m)
		return nil
	})
}

// compactTail compacts through a published txid.
func (t *Tenant) compactTail(ctx context.Context, through chain.Txid, onDamage damageHandler) error {
	for t.Manifest().Compacted.Txid < through {
		if err := t.compactBatch(ctx, through, onDamage); err != nil && !errors.Is(err, compaction.ErrStale) {
			return err
		}
	}
	return nil
}

// damageHandler decides the result of a compaction whose next transaction, txid, has no intact copy.
type damageHandler func(ctx context.Context, txid chain.Txid, damage error) error

func returnDamage(_ context.Context, _ chain.Txid, damage error) error { return damage }

func (t *Tenant) compactBatch(ctx context.Context, through chain.Txid, onDamage damageHandler) error {
	return t.runLocked(ctx, tailLock, func() error {
		m := t.Manifest()
		if m.Compacted.Txid >= through {
			return nil
		}
		// Without a former stream's index, the local log may still hold the transactions.
		pieces, err := t.listPieces(ctx, m)
		if err != nil && !failure.IsDamage(err) {
			return err
		}
		ref, err := t.writeReadablePrefix(ctx, m, compaction.PlanBatch(m, pieces, through))
		if failure.IsDamage(err) {
			return onDamage(ctx, m.Compacted.Txid+1, err)
		}
		if err != nil {
			return err
		}
		return t.Update(ctx, func(m *manifest.Manifest) error { return compaction.AppendSegment(m, ref) })
	})
}

// listPieces returns the tenant's pieces in the streams of its former owners and of this node.
func (t *Tenant) listPieces(ctx context.Context, m *manifest.Manifest) ([]stream.Piece, error) {
	var pieces []stream.Piece
	for _, owner := range m.FormerOwners {
		tail, err := stream.ReadTail(ctx, t.service.store, owner.Stream, t.id, owner.Epoch)
		if err != nil {
			return nil, err
		}
		pieces = append(pieces, tail.Pieces...)
	}
	return append(pieces, t.service.options.Stream.Tail(t.id).Pieces...), nil
}

// writeReadablePrefix stores batch, or the part of it that precedes a damaged piece.
func (t *Tenant) writeReadablePrefix(ctx context.Context, m *manifest.Manifest, batch compaction.Batch) (segment.Ref, error) {
	ref, err := t.writeBatch(ctx, batch)
	if !failure.IsDamage(err) {
		return ref, err
	}
	key := failure.From(err).Key
	index := slices.IndexFunc(batch.Pieces, func(piece stream.Piece) bool { return verify.IsKeyOfPiece(piece, key) })
	if index <= 0 {
		return ref, err
	}
	return t.writeReadablePrefix(ctx, m, compaction.PlanBatch(m, batch.Pieces[:index], batch.Pieces[index-1].LastTxid))
}

func (t *Tenant) writeBatch(ctx context.Context, batch compaction.Batch) (segment.Ref, error) {
	if batch.Bulk != nil {
		ref, findings := *batch.Bulk, verify.Findings{}
		ref.Level = 1
		bulkOnly := &manifest.Manifest{Generations: []manifest.Generation{{Segments: []segment.Ref{ref}}}}
		if err := findings.AuditObjects(ctx, t.service.store, t.id, verify.ListObjects(ctx, t.service.store, bulkOnly)); err != nil || len(findings) == 0 {
			return ref, err
		}
	}
	if ref, ok, err := t.writeFromLog(ctx, 1, batch.After, batch.Through); ok {
		return ref, err
	}
	return t.writeSegment(func(writer compaction.Writer) (segment.Ref, error) {
		return writer.WriteSegment(ctx, 1, t.NewReader().ReadRecords(ctx, batch.After, batch.Through), batch.Through)
	})
}

// writeFromLog stores a segment from the local log. ok is false if the log cannot supply the transactions.
func (t *Tenant) writeFromLog(ctx context.Context, level int, after, through chain.Txid) (ref segment.Ref, ok bool, err error) {
	records, ok := t.source.ReadRecords(after, through)
	if !ok {
		return segment.Ref{}, false, nil
	}
	var readErr error
	observed := func(yield func(chain.Record, error) bool) {
		for record, err := range records {
			if readErr = err; !yield(record, err) {
				return
			}
		}
	}
	ref, err = t.writeSegment(func(writer compaction.Writer) (segment.Ref, error) {
		return writer.WriteSegment(ctx, level, observed, through)
	})
	if readErr == nil {
		return ref, true, err
	}
	// The log keeps its records after a transient error. The store's copy may be damaged, so the job is retried.
	if _, ok = t.source.ReadRecords(after, through); !ok {
		t.newLogger().Warn("the local log is unreadable, so compaction reads the store", "error", readErr)
	}
	return ref, ok, err
}

func (t *Tenant) writeSegment(write func(compaction.Writer) (segment.Ref, error)) (segment.Ref, error) {
	directory, err := t.createScratchDirectory()
	if err != nil {
		// Compaction is what frees a full disk, and only a large merge spills.
		t.newLogger().Warn("compaction continues without a scratch directory", "error", err)
	}
	ref, err := write(compaction.Writer{Store: t.service.store, Tenant: t.id, Options: segmentstore.UploadOptions{
		PageSize: t.Manifest().PageSize, Throttle: t.service.budget.AcquireCPU, Compose: t.service.composePatches,
		FS: t.service.options.FS, TempDirectory: directory,
	}})
	if err == nil {
		t.service.updateStats(func(stats *Stats) {
			stats.CompactionCount++
			stats.CompactionBytes += ref.StoredBytes()
		})
	}
	return ref, err
}

func (t *Tenant) findMergeTime(m *manifest.Manifest, _ chain.Time) chain.Time {
	if _, ok := compaction.PlanMerge(m, 0); ok {
		return immediately
	}
	_, ok := compaction.PlanMerge(m, m.Compacted.Txid)
	return scheduleIf(ok, m.Compacted.Time.Add(t.service.options.getIdlePeriod()))
}

func (t *Tenant) mergeNextSegments(ctx context.Context) error {
	m, forcedTxid := t.Manifest(), chain.Txid(0)
	if m.Compacted.Time.Add(t.service.options.getIdlePeriod()) <= t.service.options.Clock.Now() {
		forcedTxid = m.Compacted.Txid
	}
	if merge, ok := compaction.PlanMerge(m, forcedTxid); ok {
		return t.mergeSegments(ctx, merge)
	}
	return nil
}

// mergeSegments commits merge. A single input moves up by reference.
func (t *Tenant) mergeSegments(ctx context.Context, merge compaction.Merge) (err error) {
	output := merge.Inputs[0]
	if output.Level = merge.Level; len(merge.Inputs) > 1 {
		output, err = t.writeSegment(func(writer compaction.Writer) (segment.Ref, error) { return writer.WriteMerge(ctx, merge) })
	}
	if err != nil {
		return err
	}
	return t.Update(ctx, func(m *manifest.Manifest) error {
		return compaction.ReplaceSegments(m, merge, output, t.service.options.Clock.Now())
	})
}
