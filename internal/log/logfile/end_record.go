package logfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/vfs"
)

const (
	endRecordName  = "end"
	endRecordMagic = "BBLE"
	// The delays keep the record's writes and fsyncs out of a commit's latency.
	endRecordWriteDelay = 20 * time.Millisecond
	endRecordSyncDelay  = time.Second
)

// endRecord is a file that states an offset up to which the log was fsynced, so that
// Open can tell damage from a torn write. It is written after the frames' fsync and
// is therefore a lower bound, whichever of its own writes fail or are lost.
type endRecord struct {
	disk      vfs.FS
	directory string

	end                                                  atomic.Uint64
	isWriteScheduled, isSyncScheduled, isDirectorySynced atomic.Bool

	mutex      sync.Mutex // held during a write
	writtenEnd uint64
}

// readEndRecord returns 0 if the record is absent or invalid.
func readEndRecord(disk vfs.FS, directory string) (uint64, error) {
	content, err := vfs.ReadFile(disk, filepath.Join(directory, endRecordName))
	if errors.Is(err, fs.ErrNotExist) || IsMediaError(err) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	end, _, err := decodeHeader(content, endRecordMagic)
	return end, err
}

// setEnd schedules a write of end.
func (r *endRecord) setEnd(end uint64) {
	r.end.Store(end)
	scheduleOnce(&r.isWriteScheduled, endRecordWriteDelay, r.writeEnd)
}

// writeEnd writes the last end, unless that was attempted before. So nothing is written after Log.Close.
func (r *endRecord) writeEnd() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	end := r.end.Load()
	if end == r.writtenEnd {
		return
	}
	r.writtenEnd = end
	handle, err := r.disk.OpenFile(filepath.Join(r.directory, endRecordName), os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return
	}
	if _, err = handle.WriteAt(encodeHeader(endRecordMagic, end), 0); errors.Join(err, handle.Close()) == nil {
		scheduleOnce(&r.isSyncScheduled, endRecordSyncDelay, r.syncFile)
	}
}

func (r *endRecord) syncFile() {
	handle, err := r.disk.OpenFile(filepath.Join(r.directory, endRecordName), os.O_WRONLY)
	if err == nil && errors.Join(handle.SyncData(), handle.Close()) == nil && !r.isDirectorySynced.Load() {
		r.isDirectorySynced.Store(r.disk.Sync(r.directory) == nil)
	}
}

// scheduleOnce calls run after delay, unless such a call is pending.
func scheduleOnce(isPending *atomic.Bool, delay time.Duration, run func()) {
	if !isPending.Swap(true) {
		time.AfterFunc(delay, func() {
			isPending.Store(false)
			run()
		})
	}
}
