package compaction

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/backup/commit"
	"bilberry.dev/bilberry/internal/backup/published"
	"bilberry.dev/bilberry/internal/backup/resources"
	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/log/stream"
)

// Settings are the node's limits on tails and small segments.
type Settings struct {
	// Interval is the mean age, and Bytes the size, at which a tail is compacted.
	Interval time.Duration
	Bytes    int64
	// SmallTailPeriod is the mean time between two compactions of a tenant that commits little.
	// MaxDeferredLogBytes is the most of the node's log that such a tail keeps.
	SmallTailPeriod     time.Duration
	MaxDeferredLogBytes uint64
	// IdlePeriod is the time without commits after which all segments go to TopLevel.
	IdlePeriod time.Duration
	// MeasureLogBytes, if not nil, returns the size of a tenant's records in the node's log.
	MeasureLogBytes func(chain.TenantID) int64
}

// Compactor writes and commits one tenant's segments. It has no state, so a copy may use another Log.
type Compactor struct {
	Tenant    *resources.Tenant
	Committer *commit.Committer
	Chain     *published.Chain
	Settings  *Settings
	Log       Log
	// TailLock keeps level-1 compaction from passing the base of an uncommitted generation.
	TailLock scheduler.Lock
}

// DamageHandler decides the result of a compaction whose next transaction, txid, has no intact copy.
type DamageHandler func(ctx context.Context, txid chain.Txid, damage error) error

// ReturnDamage is the DamageHandler that fails the compaction.
func ReturnDamage(_ context.Context, _ chain.Txid, damage error) error { return damage }

// CompactAll returns once everything that was published before the call is in top-level segments.
// It plans again if an earlier unresolved swap has replaced its inputs.
func (c *Compactor) CompactAll(ctx context.Context) error {
	through := c.Chain.GetHeadTxid()
	if err := c.CompactTail(ctx, through, ReturnDamage); err != nil {
		return err
	}
	for {
		merge, ok := PlanMerge(c.Committer.Manifest(), through)
		if !ok {
			return nil
		}
		if err := c.mergeSegments(ctx, merge); err != nil && !errors.Is(err, ErrStale) {
			return err
		}
	}
}

// FindBatchTime is the due time of CompactNextBatch.
func (c *Compactor) FindBatchTime(m *manifest.Manifest, lastRun chain.Time) chain.Time {
	byteCount, oldest := c.Chain.Stream.Uncompacted(c.Tenant.ID)
	repair := m.RepairGeneration()
	switch {
	case m.IsTailLost():
		return scheduler.Never
	case len(m.FormerOwners) > 0:
		return scheduler.Immediately
	case c.Chain.FindHead(m).Position.Txid == m.Compacted.Txid:
		return scheduler.Never
	case byteCount >= c.Settings.Bytes:
		return scheduler.Immediately
	case repair != nil && repair.Base.Txid > m.Compacted.Txid:
		// A restart may have interrupted the repair of a pack.
		return scheduler.Immediately
	case c.Tenant.IsFutureTime(oldest):
		oldest = lastRun
	}
	return max(oldest.Add(c.spreadPeriod(c.Settings.Interval)), c.findSmallTailTime(byteCount, lastRun))
}

// MeasureBatchBytes estimates the uncompressed input of CompactNextBatch. Pieces are compressed, so only the log tells that.
func (c *Compactor) MeasureBatchBytes() int64 {
	if c.Settings.MeasureLogBytes == nil || !HoldsTxid(c.Log, c.Committer.Manifest().Compacted.Txid+1) {
		return maxBatchBytes
	}
	return c.Settings.MeasureLogBytes(c.Tenant.ID)
}

// CompactNextBatch writes one level-1 segment, so a tenant with a backlog returns to the end of the queue.
func (c *Compactor) CompactNextBatch(ctx context.Context) error {
	err := c.compactBatch(scheduler.WithClass(ctx, scheduler.LogCompaction), c.Chain.GetHeadTxid(), ReturnDamage)
	if err != nil || len(c.Committer.Manifest().FormerOwners) == 0 {
		return err
	}
	return c.Committer.Update(ctx, func(m *manifest.Manifest) error {
		DropFormerOwners(m)
		return nil
	})
}

// CompactTail writes level-1 segments through a published txid.
func (c *Compactor) CompactTail(ctx context.Context, through chain.Txid, onDamage DamageHandler) error {
	for c.Committer.Manifest().Compacted.Txid < through {
		if err := c.compactBatch(ctx, through, onDamage); err != nil && !errors.Is(err, ErrStale) {
			return err
		}
	}
	return nil
}

// PrepareTail is CompactTail, except that the last segment is committed only by a later change that calls commitTail.
// No transaction may follow through. Meanwhile another compaction may commit the same transactions.
func (c *Compactor) PrepareTail(ctx context.Context, through chain.Txid) (commitTail func(*manifest.Manifest) error, err error) {
	for commitTail == nil && err == nil {
		var batch Batch
		err = c.TailLock.Run(ctx, func() error {
			m := c.Committer.Manifest()
			if m.Compacted.Txid >= through {
				commitTail = func(*manifest.Manifest) error { return nil }
				return nil
			}
			pieces, err := c.Chain.ListPieces(ctx, m)
			if batch = PlanBatch(m, pieces, through); err != nil || batch.Through < through {
				return err
			}
			refs, err := c.writeBatch(ctx, m, &batch)
			commitTail = func(m *manifest.Manifest) error {
				if m.Compacted.Txid >= through {
					return nil
				}
				return batch.commitOutput(m, refs, c.Tenant.Clock.Now())
			}
			return err
		})
		if commitTail == nil && err == nil {
			err = c.CompactTail(ctx, batch.Through, ReturnDamage)
		}
	}
	return commitTail, err
}

func (c *Compactor) compactBatch(ctx context.Context, through chain.Txid, onDamage DamageHandler) error {
	return c.TailLock.Run(ctx, func() error {
		m := c.Committer.Manifest()
		if m.Compacted.Txid >= through {
			return nil
		}
		// Without a former stream's index, the log may still hold the transactions.
		pieces, err := c.Chain.ListPieces(ctx, m)
		if err != nil && !failure.IsDamage(err) {
			return err
		}
		written, refs, err := c.writeReadablePrefix(ctx, m, PlanBatch(m, pieces, through))
		if failure.IsDamage(err) {
			return onDamage(ctx, m.Compacted.Txid+1, err)
		}
		if err != nil {
			return err
		}
		return c.Committer.Update(ctx, func(m *manifest.Manifest) error {
			return written.commitOutput(m, refs, c.Tenant.Clock.Now())
		})
	})
}

// writeReadablePrefix stores batch, or the part of it that precedes a transaction without an intact copy.
func (c *Compactor) writeReadablePrefix(ctx context.Context, m *manifest.Manifest, batch Batch) (Batch, []segment.Ref, error) {
	refs, err := c.writeBatch(ctx, m, &batch)
	if !failure.IsDamage(err) {
		return batch, refs, err
	}
	key := failure.From(err).Key
	index := slices.IndexFunc(batch.Pieces, func(piece stream.Piece) bool { return verify.IsKeyOfPiece(piece, key) })
	if index > 0 {
		return c.writeReadablePrefix(ctx, m, PlanBatch(m, batch.Pieces[:index], batch.Pieces[index-1].LastTxid))
	}
	// A log that lacks the end of the batch may still hold the damaged piece.
	if logEnd := FindLogEnd(c.Log, batch.After, batch.Through); batch.After < logEnd && logEnd < batch.Through {
		return c.writeReadablePrefix(ctx, m, PlanBatch(m, batch.Pieces, logEnd))
	}
	return batch, refs, err
}

func (c *Compactor) writeBatch(ctx context.Context, m *manifest.Manifest, batch *Batch) ([]segment.Ref, error) {
	batch.lineage = m.GetLineage()
	batch.lineage.AdvanceTo(batch.After, m.Gaps)
	if batch.Bulk != nil && !batch.Bulk.History.HasHashes {
		// The commit releases the log, so a segment that moves by reference is read like any other output.
		ref := *batch.Bulk
		ref.Level = 1
		if err := verify.CheckSegments(ctx, c.Tenant.DataStore, ref); !failure.IsDamage(err) {
			return []segment.Ref{ref}, err
		}
	}
	observing := *c
	observing.Log = observedLog{c.Log, batch.lineage}
	if refs, ok, err := observing.WriteFromLog(ctx, 1, batch.After, batch.Through); ok {
		return refs, err
	}
	records := c.Chain.NewReaderOf(c.Tenant.PieceStore).ReadRecords(ctx, batch.After, batch.Through)
	return c.WriteRecords(ctx, 1, batch.lineage.Observe(records), batch.Through)
}

// observedLog adds what is read from log to lineage.
type observedLog struct {
	log     Log
	lineage *manifest.Lineage
}

func (o observedLog) ReadRecords(after, through chain.Txid) (chain.Records, bool) {
	records, ok := o.log.ReadRecords(after, through)
	return o.lineage.Observe(records), ok
}

// WriteFromLog stores segments from the log. ok is false if the log cannot supply the transactions.
func (c *Compactor) WriteFromLog(
	ctx context.Context, level int, after, through chain.Txid,
) (refs []segment.Ref, ok bool, err error) {
	records, ok := c.Log.ReadRecords(after, through)
	if !ok {
		return nil, false, nil
	}
	var readErr error
	observed := func(yield func(chain.Record, error) bool) {
		for record, err := range records {
			if readErr = err; !yield(record, err) {
				return
			}
		}
	}
	if refs, err = c.WriteRecords(ctx, level, observed, through); readErr == nil {
		return refs, true, err
	}
	// The log keeps its records after a transient error. The store's copy may be damaged, so the job is retried.
	if _, ok = c.Log.ReadRecords(after, through); !ok {
		c.Tenant.NewLogger().Warn("the local log is unreadable, so compaction reads the store", "error", readErr)
	}
	return refs, ok, err
}

// WriteRecords stores records, which end at lastTxid, as consecutive segments that it has read back.
func (c *Compactor) WriteRecords(
	ctx context.Context, level int, records chain.Records, lastTxid chain.Txid,
) ([]segment.Ref, error) {
	refs, err := c.newWriter().WriteSegments(ctx, level, records, lastTxid)
	if err == nil {
		c.countOutput(refs...)
	}
	return refs, err
}

// WriteMerge stores the segment that replaces inputs, and reads it back.
func (c *Compactor) WriteMerge(ctx context.Context, level int, inputs []segment.Ref) (segment.Ref, error) {
	ref, err := c.newWriter().MergeSegments(ctx, level, inputs)
	if err == nil {
		c.countOutput(ref)
	}
	return ref, err
}

func (c *Compactor) newWriter() Writer {
	return Writer{Store: c.Tenant.DataStore, Tenant: c.Tenant.ID, Throttle: c.Tenant.Budget.AcquireCPU}
}

func (c *Compactor) countOutput(refs ...segment.Ref) {
	for _, ref := range refs {
		c.Tenant.Counters.Compactions.Add(1)
		c.Tenant.Counters.CompactionBytes.Add(ref.StoredBytes())
	}
}

// FindMergeTime is the due time of MergeNextSegments.
func (c *Compactor) FindMergeTime(m *manifest.Manifest, _ chain.Time) chain.Time {
	if _, ok := PlanMerge(m, 0); ok {
		return scheduler.Immediately
	}
	_, ok := PlanMerge(m, m.Compacted.Txid)
	return scheduler.ScheduleIf(ok, m.Compacted.Time.Add(c.Settings.IdlePeriod))
}

// MergeNextSegments commits one merge, if any is due.
func (c *Compactor) MergeNextSegments(ctx context.Context) error {
	m, forcedTxid := c.Committer.Manifest(), chain.Txid(0)
	if m.Compacted.Time.Add(c.Settings.IdlePeriod) <= c.Tenant.Clock.Now() {
		forcedTxid = m.Compacted.Txid
	}
	if merge, ok := PlanMerge(m, forcedTxid); ok {
		return c.mergeSegments(ctx, merge)
	}
	return nil
}

// mergeSegments commits merge. A single input moves up by reference.
func (c *Compactor) mergeSegments(ctx context.Context, merge Merge) (err error) {
	output := merge.Inputs[0]
	if output.Level = merge.Level; len(merge.Inputs) > 1 {
		if output, err = c.WriteMerge(ctx, merge.Level, merge.Inputs); failure.IsDamage(err) {
			return cmp.Or(c.checkInputsAreCurrent(ctx, merge), err)
		} else if err != nil {
			return err
		}
	}
	return c.Committer.Update(ctx, func(m *manifest.Manifest) error {
		return ReplaceSegments(m, merge, output, c.Tenant.Clock.Now())
	})
}

// checkInputsAreCurrent returns ErrStale if the swap of a cancelled merge has replaced an input, which is then collected.
func (c *Compactor) checkInputsAreCurrent(ctx context.Context, merge Merge) error {
	if err := c.Committer.ConfirmOwnership(ctx); err != nil {
		return err
	}
	generation := c.Committer.Manifest().FindGeneration(merge.Generation)
	for _, input := range merge.Inputs {
		isInput := func(ref segment.Ref) bool { return slices.Equal(ref.Objects, input.Objects) }
		if generation == nil || !slices.ContainsFunc(generation.Segments, isInput) {
			return ErrStale
		}
	}
	return nil
}
