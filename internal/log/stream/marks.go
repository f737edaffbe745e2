package stream

import "context"

// GetMarks returns the sequence of the last pack that the stored index covers, and that of the last published pack.
func (w *Writer) GetMarks() (stored, published uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.stored.Mark, w.index.Mark
}

// AdvanceStoredMark returns once the stored index covers a pack that was cut after the call.
func (w *Writer) AdvanceStoredMark(ctx context.Context) error {
	if err := w.PublishPack(ctx); err != nil {
		return err
	}
	w.mutex.Lock()
	w.recordChange(true)
	w.mutex.Unlock()
	return w.FlushIndex(ctx)
}

// ScheduleMarkAdvance has the stored mark advance within Options.IndexInterval. A busy writer does that anyway.
func (w *Writer) ScheduleMarkAdvance() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.changes.firstTime.IsZero() {
		w.flushCount++
		w.builderSignal.Notify()
		w.recordChange(false)
	}
}

// GetScannedOffset returns the log offset through which packs have been published.
func (w *Writer) GetScannedOffset() uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.index.ScannedOffset
}
