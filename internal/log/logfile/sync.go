package logfile

import (
	"errors"
	"fmt"
	"os"
	"slices"
)

// Sync writes and fsyncs every frame appended so far, and returns the durable
// end. After ErrAllocation it may be called again; any other error is permanent.
func (l *Log) Sync() (uint64, error) { return l.SyncTo(l.End()) }

// SyncTo is Sync for the frames below end, a result of End.
func (l *Log) SyncTo(end uint64) (uint64, error) {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	l.mutex.Lock()
	pending, err := l.tail[l.synced-l.tailStart:max(end, l.synced)-l.tailStart], l.err
	l.mutex.Unlock()
	for err == nil && len(pending) > 0 {
		var written int
		if written, err = l.writeToLastFile(pending); err == nil && written == 0 {
			err = l.rotate()
		}
		pending = pending[written:]
		l.synced += uint64(written)
	}
	if err != nil && !errors.Is(err, ErrAllocation) {
		l.setError(err)
	}
	l.mutex.Lock()
	if excess := int(l.synced-l.tailStart) - cachedTailSize; excess > 0 {
		l.tail, l.tailStart = l.tail[excess:], l.tailStart+uint64(excess)
	}
	l.mutex.Unlock()
	return l.synced, err
}

// ReplaceFrame gives the frame at offset another payload of the same size. No Sync may have covered it.
func (l *Log) ReplaceFrame(offset uint64, payload []byte) error {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	frame := appendFrame(nil, offset, payload)
	if offset < l.synced || offset >= l.endLocked() || measureFrame(l.tail[offset-l.tailStart:]) != len(frame) {
		return fmt.Errorf("log offset %d has no unsynced frame of %d bytes", offset, len(frame))
	}
	l.tail = slices.Clone(l.tail) // Readers may have slices of it.
	copy(l.tail[offset-l.tailStart:], frame)
	return nil
}

// RecordEnd writes the end record without delay, so that it outlasts the process.
// Open then takes damage to the frames of the last Sync for damage, and not for a torn write.
func (l *Log) RecordEnd() { l.endRecord.writeEnd() }

// writeToLastFile makes durable as many of frames as fit the last file.
func (l *Log) writeToLastFile(frames []byte) (written int, err error) {
	l.mutex.Lock()
	files := l.files
	l.mutex.Unlock()
	if len(files) == 0 {
		return 0, nil
	}
	last := files[len(files)-1]
	fileOffset := last.getFileOffset(l.synced)
	size := measureFrames(frames, int(last.capacity-fileOffset))
	if size == 0 {
		return 0, nil
	}
	if l.active == nil {
		if l.active, err = l.disk.OpenFile(last.path, os.O_WRONLY); IsResourceShortage(err) {
			return 0, fmt.Errorf("%w: %w", ErrAllocation, err)
		} else if err != nil {
			return 0, err
		}
	}
	if err := last.writeFrames(l.active, l.synced, frames[:size]); err != nil {
		return 0, err
	}
	l.endRecord.setEnd(l.synced + uint64(size))
	return size, nil
}

// rotate continues the log in the next file. The previous file is already durable.
func (l *Log) rotate() error {
	next, err := l.allocator.takeFile()
	if err != nil {
		return err
	}
	next.start = l.synced
	l.mutex.Lock()
	l.files = append(l.files, next)
	l.mutex.Unlock()
	return l.closeActive()
}

func (l *Log) closeActive() error {
	if l.active == nil {
		return nil
	}
	active := l.active
	l.active = nil
	return active.Close()
}
