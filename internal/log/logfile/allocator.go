package logfile

import (
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"bilberry.dev/bilberry/internal/base/vfs"
)

// ErrAllocation reports that the log cannot get its next file. The log stays usable, and tries again.
var ErrAllocation = errors.New("the next log file is not available")

// IsNoSpace reports whether err is caused by a full file system or quota.
func IsNoSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// MaxFileSize is the most disk space that a log allocates at once.
const MaxFileSize = 64 << 20

const (
	minFileSize        = 1 << 20
	maxZeroFilledSize  = 8 << 20
	bulkFillTime       = 500 * time.Millisecond
	allocationInterval = 100 * time.Millisecond
)

// allocator prepares the next file in the background, so that a commit neither
// waits for an allocation nor meets a full disk after it was accepted.
type allocator struct {
	disk        vfs.FS
	directory   string
	lastFailure atomic.Pointer[error]

	mutex          sync.Mutex // held during an allocation
	nextNumber     uint64
	spare          *file
	lastSize       int64
	lastTaken      time.Time
	bulk           bool
	closed         bool
	retryScheduled bool
}

// checkSpace returns the error of the last allocation.
func (a *allocator) checkSpace() error {
	if err := a.lastFailure.Load(); err != nil {
		return *err
	}
	return nil
}

func (a *allocator) prepareSpare() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.retryScheduled = false
	if !a.closed {
		_ = a.prepareSpareLocked() // checkSpace reports the error.
	}
}

func (a *allocator) prepareSpareLocked() error {
	if a.spare != nil {
		return nil
	}
	// Zero-filling doubles the bytes written, so a log that fills quickly goes without.
	size := min(2*a.lastSize, maxZeroFilledSize)
	if a.bulk {
		size = min(2*a.lastSize, MaxFileSize)
	}
	if size == 0 || a.lastFailure.Load() != nil {
		size = minFileSize
	}
	spare, err := allocateFile(a.disk, filepath.Join(a.directory, fmt.Sprintf(fileNameFormat, a.nextNumber)), size, !a.bulk)
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrAllocation, err)
		a.lastFailure.Store(&err)
		if !a.retryScheduled {
			a.retryScheduled = true
			time.AfterFunc(allocationInterval, a.prepareSpare)
		}
		return err
	}
	a.spare, a.lastSize = &spare, size
	a.nextNumber++
	a.lastFailure.Store(nil)
	return nil
}

// takeFile returns the next file and starts to prepare the one after it.
func (a *allocator) takeFile() (file, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if err := a.prepareSpareLocked(); err != nil {
		return file{}, err
	}
	taken := *a.spare
	a.spare, a.bulk, a.lastTaken = nil, time.Since(a.lastTaken) < bulkFillTime, time.Now()
	go a.prepareSpare()
	return taken, nil
}

func (a *allocator) removeSpare() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	spare := a.spare
	a.spare, a.closed = nil, true
	if spare == nil {
		return nil
	}
	return a.disk.RemoveAll(spare.path)
}
