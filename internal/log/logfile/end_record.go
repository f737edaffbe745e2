package logfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/vfs"
)

const (
	endRecordName  = "end"
	endRecordMagic = "BBLE"
	// endRecordSyncDelay keeps the record's fsync out of a commit's latency.
	endRecordSyncDelay = time.Second
)

// endRecord is a file that states an offset up to which the log was fsynced, so that
// Open can tell damage from a torn write. It is written after the frames' fsync and
// is therefore a lower bound, whichever of its own writes fail or are lost.
type endRecord struct {
	handle          vfs.File
	isSyncScheduled atomic.Bool
}

// readEndRecord returns 0 if the record is absent or invalid.
func readEndRecord(disk vfs.FS, directory string) (uint64, error) {
	content, err := vfs.ReadFile(disk, filepath.Join(directory, endRecordName))
	if errors.Is(err, fs.ErrNotExist) || isMediaError(err) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	end, _, err := decodeHeader(content, endRecordMagic)
	return end, err
}

// writeEnd must not be called concurrently with itself or closeFile.
func (r *endRecord) writeEnd(disk vfs.FS, directory string, end uint64) {
	if r.handle == nil {
		handle, err := disk.OpenFile(filepath.Join(directory, endRecordName), os.O_WRONLY|os.O_CREATE)
		if err != nil {
			return
		}
		r.handle = handle // The allocation of the next file makes the directory entry durable.
	}
	path := r.handle.Name()
	if _, err := r.handle.WriteAt(encodeHeader(endRecordMagic, end), 0); err == nil && !r.isSyncScheduled.Swap(true) {
		time.AfterFunc(endRecordSyncDelay, func() {
			r.isSyncScheduled.Store(false)
			// The log may be closed by now.
			if handle, err := disk.OpenFile(path, os.O_WRONLY); err == nil {
				_ = errors.Join(handle.SyncData(), handle.Close())
			}
		})
	}
}

func (r *endRecord) closeFile() {
	if r.handle != nil {
		_ = r.handle.Close()
		r.handle = nil
	}
}
