package stream

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"

	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// The index is written early at these limits, which bound the slots that a reader reads.
const (
	maxUnindexedPacks = 20
	maxUnindexedBytes = 32 << 20
)

// confirmTimeout bounds the wait for a log replica before a lost index is recreated.
const confirmTimeout = 15 * time.Second

// idleIndexDelay is the time from a closing pack to the index write, unless another pack follows.
const idleIndexDelay = 500 * time.Millisecond

// indexChanges describes the changes that no index write has picked up yet.
type indexChanges struct {
	// firstTime is zero if there are none.
	firstTime time.Time
	// closingTime is zero unless the last pack was a closing pack.
	closingTime          time.Time
	isUrgent             bool
	packCount, packBytes int
}

// getDeadline returns when the index must be written, or the zero time.
func (c *indexChanges) getDeadline(interval time.Duration) time.Time {
	if c.isUrgent || c.firstTime.IsZero() {
		return c.firstTime
	}
	deadline := c.firstTime.Add(interval)
	if idleTime := c.closingTime.Add(idleIndexDelay); !c.closingTime.IsZero() && idleTime.Before(deadline) {
		return idleTime
	}
	return deadline
}

// recordPack accounts for a published pack. A heartbeat causes an index write only at the limits. It requires the mutex.
func (w *Writer) recordPack(published *pendingPack) {
	w.changes.packCount++
	w.changes.packBytes += len(published.encoded)
	if w.changes.closingTime = (time.Time{}); published.kind == packClosing {
		w.changes.closingTime = time.Now()
	}
	isAtLimit := w.changes.packCount >= maxUnindexedPacks || w.changes.packBytes >= maxUnindexedBytes
	if isAtLimit || published.kind != packHeartbeat {
		w.recordChange(isAtLimit)
	}
}

// recordChange schedules an index write. It requires the mutex.
func (w *Writer) recordChange(isUrgent bool) {
	w.version++
	if w.changes.firstTime.IsZero() {
		w.changes.firstTime = time.Now()
	}
	w.changes.isUrgent = w.changes.isUrgent || isUrgent
	w.indexSignal.Notify()
}

// FlushIndex waits until the stored index covers every log entry that is published so far.
func (w *Writer) FlushIndex(ctx context.Context) error {
	w.mutex.Lock()
	if !w.changes.firstTime.IsZero() {
		w.recordChange(true)
	}
	version := w.version
	w.mutex.Unlock()
	return w.waitUntil(ctx, func() bool { return w.storedVersion >= version })
}

// SetReplicas stores a new replica set. After an error it may still be stored.
//
// It returns ErrFenced if the writer has recreated a lost index: that index may
// have recorded a recovery, which relies on the replica set that it read.
func (w *Writer) SetReplicas(ctx context.Context, replicas []string) error {
	// The pack names the new replicas, so that a recovery finds them even if the index is rolled back.
	// No pack from it on names a removed one, for which a recovery would wait. The others hold all its frames.
	w.mutex.Lock()
	w.proposedReplicas = slices.Clone(replicas)
	w.knownReplicas = slices.Compact(slices.Sorted(slices.Values(slices.Concat(w.knownReplicas, w.index.Replicas, replicas))))
	w.mutex.Unlock()
	if err := w.PublishPack(ctx); err != nil {
		return err
	}
	w.mutex.Lock()
	if !w.isRecreated {
		w.index.Replicas = slices.Clone(replicas)
		w.recordChange(true)
		w.replicasVersion = w.version
	}
	w.mutex.Unlock()
	if err := w.FlushIndex(ctx); err != nil {
		return err
	}
	return w.fenceIfRecreated(ctx)
}

// fenceIfRecreated ends the epoch, and returns ErrFenced, if the writer has recreated a lost index.
func (w *Writer) fenceIfRecreated(ctx context.Context) error {
	w.mutex.Lock()
	isRecreated, beforeFence := w.isRecreated, w.beforeFence
	w.mutex.Unlock()
	if !isRecreated {
		return nil
	}
	if beforeFence != nil {
		beforeFence(ctx)
	}
	w.mutex.Lock()
	w.index.State = pack.StateRecovering
	w.recordChange(true)
	w.mutex.Unlock()
	return w.FlushIndex(ctx)
}

// omitOtherReplicas returns copyOffsets without the known replicas that are not in replicas. It requires the mutex.
func (w *Writer) omitOtherReplicas(copyOffsets map[string]uint64, replicas []string) map[string]uint64 {
	copyOffsets = maps.Clone(copyOffsets)
	maps.DeleteFunc(copyOffsets, func(node string, _ uint64) bool {
		return slices.Contains(w.knownReplicas, node) && !slices.Contains(replicas, node)
	})
	return copyOffsets
}

// selectPackOffsets returns those of copyOffsets that the next pack states.
func (w *Writer) selectPackOffsets(copyOffsets map[string]uint64) map[string]uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.omitOtherReplicas(copyOffsets, w.proposedReplicas)
}

// HealIndex reads both copies of the index and rewrites them unless they hold
// what the writer stored last.
func (w *Writer) HealIndex(ctx context.Context) error {
	stored, err := w.healIndex(ctx)
	if err != nil && !IsIndexLost(err) {
		return err
	}
	w.mutex.Lock()
	isIntact := err == nil && stored.value.Revision == w.stored.value.Revision
	if !isIntact {
		w.recordChange(true)
	}
	w.mutex.Unlock()
	if isIntact {
		return nil
	}
	return w.FlushIndex(ctx)
}

func (w *Writer) getStoredIndex() storedIndex {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.stored
}

// maintainIndex is the only goroutine that changes the stored index during Run.
func (w *Writer) maintainIndex(ctx context.Context, log Log, options Options) error {
	w.mutex.Lock()
	w.beforeFence = options.BeforeFence
	w.mutex.Unlock()
	getDeadline := func() time.Time {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		return w.changes.getDeadline(options.IndexInterval)
	}
	for {
		if err := waitUntilDue(ctx, w.indexSignal, getDeadline); err != nil {
			return err
		}
		isRetry := false
		stored, err := retryForever(ctx, pack.IndexKey(w.id), func() (storedIndex, error) {
			stored, err := w.writeIndex(ctx, options, isRetry)
			if isRetry = true; errors.Is(err, ErrFenced) {
				err = backoff.Permanent(err)
			}
			return stored, err
		})
		if err != nil {
			return err
		}
		log.RetainReplicas(w.findRetainedOffset(&stored.Index))
		log.ReleaseReplicas(stored.ShippedOffset)
		w.collectorSignal.Notify()
	}
}

// writeIndex stores the published state and releases the packs that it does not refer to.
func (w *Writer) writeIndex(ctx context.Context, options Options, isRetry bool) (stored storedIndex, err error) {
	previous, write := w.getStoredIndex().value, register.Swap
	if isRetry {
		if previous, write, err = w.reloadIndex(ctx, options); err != nil {
			return stored, err
		}
	}
	w.mutex.Lock()
	next, version, confirmedSequence := w.index.Clone(), w.version, w.confirmedSequence
	// The index names only its own replicas, so a later pack that names another node shows that it is joining.
	next.CopyOffsets = w.omitOtherReplicas(next.CopyOffsets, next.Replicas)
	w.changes = indexChanges{}
	w.mutex.Unlock()
	if err := w.addUnstoredRanges(ctx, &next, options); err != nil {
		return stored, err
	}

	unreferenced, now := next.FindUnreferenced(), options.Clock.Now()
	// The pack at the mark is kept, because after a rollback of the index nothing else shows the stream's end.
	// So are the packs that it does not confirm, whose empty slots would look like unfinished uploads.
	for sequence := next.Mark; sequence > confirmedSequence; sequence-- {
		delete(unreferenced, pack.ID{Epoch: next.Epoch, Sequence: sequence})
	}
	next.Release(unreferenced, now)
	stored.Index = next
	if stored.value, err = write(ctx, w.store, pack.IndexKey(w.id), previous, next.Encode()); err != nil {
		return stored, err
	}
	if stored.State != pack.StateOpen {
		return stored, fmt.Errorf("%w: the replica set of stream %s cannot change in the epoch in which its index was lost", ErrFenced, w.id)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	// The write may have been slow, and the grace period starts at its end.
	w.index.Release(unreferenced, max(now, options.Clock.Now()))
	w.stored, w.storedVersion = stored, version
	w.stats.IndexWriteCount++
	w.changed.NotifyAll()
	return stored, nil
}

// registerWriteFunc is register.Swap or register.Recreate.
type registerWriteFunc = func(context.Context, objectstore.Store, string, register.Value, []byte) (register.Value, error)

// reloadIndex returns the register value to replace after a failed write and how to do so, or ErrFenced.
func (w *Writer) reloadIndex(ctx context.Context, options Options) (register.Value, registerWriteFunc, error) {
	current, err := w.healIndex(ctx)
	isEarlierEpoch := err == nil && current.Epoch < w.getStoredIndex().Epoch && current.State != pack.StateAbandoned
	isRolledBack := isEarlierEpoch || err == nil && current.value.Revision < w.getStoredIndex().value.Revision
	if options.OnIndexLost != nil && (isRolledBack || IsIndexLost(err)) {
		options.OnIndexLost()
	}
	switch {
	case IsIndexLost(err):
		slog.Error("both copies of the stream index are lost", "stream", w.id.String(), "error", err)
		if err = confirmUnsealed(ctx, options); err == nil {
			err = w.prepareRecreation(ctx)
		}
		return w.getStoredIndex().value, register.Recreate, err
	case err == nil && !isEarlierEpoch &&
		(current.State != pack.StateOpen || current.WriterID != w.getStoredIndex().WriterID):
		err = w.newStateError(ErrFenced, &current.Index)
	case isRolledBack:
		slog.Error("both copies of the stream index were rolled back", "stream", w.id.String())
		err = w.prepareRecreation(ctx)
	}
	return current.value, register.Swap, err
}

// confirmUnsealed returns ErrFenced unless a log replica confirms the epoch. The store may have lost a seal
// with the index, and a recreated index would hide that another node has continued the tenants.
func confirmUnsealed(ctx context.Context, options Options) error {
	if options.ConfirmOwnership == nil {
		return nil
	}
	replicaCtx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	if err := options.ConfirmOwnership(replicaCtx); err != nil && ctx.Err() == nil {
		return fmt.Errorf("%w: the index is lost, and no log replica confirms the epoch: %s", ErrFenced, err.Error())
	}
	return ctx.Err()
}

// prepareRecreation makes it safe to create the index again after both copies were lost.
//
// A pack that is confirmed after the loss shows that the epoch had no seal. The
// lost index may still have been recovering, but all that this state forbids is
// a change of the replica set. So the writer keeps the last stored set, and
// fences itself instead of changing it.
func (w *Writer) prepareRecreation(ctx context.Context) error {
	if _, err := w.flushPack(ctx); err != nil {
		return err
	}
	w.mutex.Lock()
	w.isRecreated = true
	if w.replicasVersion > w.storedVersion {
		w.index.Replicas = w.stored.Replicas
	}
	w.mutex.Unlock()
	return nil
}
