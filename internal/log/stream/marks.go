package stream

// GetMarks returns the sequence of the last pack that the stored index covers, and that of the last published pack.
func (w *Writer) GetMarks() (stored, published uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.stored.Mark, w.index.Mark
}
