package spool

import (
	"sync/atomic"

	"bilberry.dev/bilberry/internal/base/vfs"
)

const (
	// The spools share 1/guaranteeDivisor of the limit equally, and none can take another's part of that.
	guaranteeDivisor = 4
	// The spools leave half of their disk's available space free, up to maxFreeBytes, because an application may share it.
	maxFreeBytes = 2 << 30
	// minMeasuredBytes is the size below which the spools do not ask for the free space.
	minMeasuredBytes = 1 << 20
)

// Budget bounds the total size of several spools on one file system.
type Budget struct {
	LimitBytes            int64
	usedBytes, spoolCount atomic.Int64
}

// GetUsedBytes returns the size of all segments.
func (b *Budget) GetUsedBytes() int64 { return b.usedBytes.Load() }

// MeasureLimit returns LimitBytes, or less if the file system of directory is short of space.
func (b *Budget) MeasureLimit(files vfs.FS, directory string) int64 {
	usedBytes := b.usedBytes.Load()
	if usedBytes < minMeasuredBytes {
		return b.LimitBytes
	}
	freeBytes, err := files.ReadFreeBytes(directory)
	if err != nil {
		return b.LimitBytes // A write reports a disk that fails.
	}
	availableBytes := usedBytes + freeBytes
	return min(b.LimitBytes, availableBytes-min(availableBytes/2, maxFreeBytes))
}

// IsFull reports whether the spool has used its share of the Budget, and all that is not the share of another one.
// A spool that holds nothing unpublished is never full.
func (s *Spool) IsFull() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isPublished {
		return false
	}
	limitBytes, spoolCount := s.budget.MeasureLimit(s.files, s.directory), max(s.budget.spoolCount.Load(), 1)
	shareBytes := limitBytes / guaranteeDivisor / spoolCount
	return s.usedBytes >= shareBytes && s.budget.usedBytes.Load() >= limitBytes-(spoolCount-1)*shareBytes
}

// mayRetainStagedPages reports whether the Budget has room for pages that the tenant's owner has too.
func (s *Spool) mayRetainStagedPages() bool {
	return s.budget.usedBytes.Load() < s.budget.MeasureLimit(s.files, s.directory)/2
}

func (s *Spool) addUsedBytes(byteCount int64) {
	s.usedBytes += byteCount
	s.budget.usedBytes.Add(byteCount)
}
