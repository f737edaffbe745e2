package logfile

import (
	"errors"
	"os"
	"slices"
)

// Rotate continues the log in a new file, unless the last one has no frames, so that TrimBefore can remove every
// frame that is durable now. It returns the offset at which the last file starts. A closed or failed log stays as it is.
func (l *Log) Rotate() (uint64, error) {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	l.mutex.Lock()
	files, err := l.files, l.err
	l.mutex.Unlock()
	if err != nil || len(files) == 0 || files[len(files)-1].start == l.synced {
		return l.synced, err
	}
	next, err := l.allocator.takeFile()
	if err != nil {
		return 0, err
	}
	handle, err := l.disk.OpenFile(next.path, os.O_WRONLY)
	if err != nil {
		return 0, errors.Join(err, l.disk.Remove(next.path))
	}
	// Once the earlier files are gone, only this header states where the log ends.
	next.start = l.synced
	if err := errors.Join(next.writeFrames(handle, next.start, nil), handle.Close(), l.closeActive()); err != nil {
		l.setError(err) // The header may be durable, and would hide any further frame in the previous file.
		return 0, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.files = append(l.files, next)
	l.tail, l.tailStart = slices.Clone(l.tail[l.synced-l.tailStart:]), l.synced
	return next.start, nil
}
