package resource

import (
	"os"
	"sync"

	"bilberry.dev/bilberry/internal/base/vfs"
)

const (
	// fileGrowthStep is how far a reservation grows ahead of a file, so that few writes measure the disk.
	fileGrowthStep = 1 << 20
	// allocationStep bounds the space that counts twice, as reserved and as used, while an allocation runs.
	allocationStep = 8 << 20
)

// FS is a file system whose files reserve disk space before they grow. It suits temporary files: it counts
// each path from zero to its highest written offset, and the caller releases the Reservation.
type FS struct {
	vfs.FS
	*Reservation
	priority Priority

	mutex        sync.Mutex
	claimedBytes int64 // the sum of ends
	ends         map[string]int64
}

// NewFS returns files with reservation, whose amount is used before it grows with priority.
func NewFS(files vfs.FS, reservation *Reservation, priority Priority) *FS {
	return &FS{FS: files, Reservation: reservation, priority: priority, ends: map[string]int64{}}
}

// OpenFile implements vfs.FS.
func (s *FS) OpenFile(path string, flag int) (vfs.File, error) {
	file, err := s.FS.OpenFile(path, flag)
	if err != nil {
		return nil, err
	}
	return &reservingFile{File: file, files: s}, nil
}

func (s *FS) reserveMissing(missingBytes int64) error {
	if missingBytes <= 0 {
		return nil
	}
	return s.GrowWithPriority(s.priority, missingBytes+fileGrowthStep)
}

type reservingFile struct {
	vfs.File
	files *FS
	// position is the offset of the next Write, guarded by files.mutex.
	position int64
}

// extendTo calls write once the space up to end is reserved.
func (f *reservingFile) extendTo(end int64, write func() error) error {
	files := f.files
	files.mutex.Lock()
	growth := max(0, end-files.ends[f.Name()])
	files.ends[f.Name()] += growth
	files.claimedBytes += growth
	missingBytes := files.claimedBytes - files.GetAmount()
	files.mutex.Unlock()
	if err := files.reserveMissing(missingBytes); err != nil {
		return err
	}
	defer files.AddWritten(growth)
	return write()
}

func (f *reservingFile) Write(data []byte) (count int, err error) {
	f.files.mutex.Lock()
	f.position += int64(len(data))
	end := f.position
	f.files.mutex.Unlock()
	err = f.extendTo(end, func() error {
		count, err = f.File.Write(data)
		return err
	})
	return count, err
}

func (f *reservingFile) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.extendTo(offset+int64(len(data)), func() error {
		count, err = f.File.WriteAt(data, offset)
		return err
	})
	return count, err
}

// Allocate reserves the whole range first, so that one that cannot fit takes no space from other owners.
func (f *reservingFile) Allocate(mode vfs.AllocateMode, offset, length int64) error {
	files := f.files
	files.mutex.Lock()
	missingBytes := files.claimedBytes + max(0, offset+length-files.ends[f.Name()]) - files.GetAmount()
	files.mutex.Unlock()
	if err := files.reserveMissing(missingBytes); err != nil {
		return err
	}
	for start, end := offset, offset+length; start < end; start += allocationStep {
		size := min(allocationStep, end-start)
		if err := f.extendTo(start+size, func() error { return f.File.Allocate(mode, start, size) }); err != nil {
			return err
		}
	}
	return nil
}

// ScratchFS is a file system in which each file that O_EXCL creates reserves disk space as it grows, until it is closed.
type ScratchFS struct {
	vfs.FS
	Pool     *Pool
	Owner    Owner
	Priority Priority
}

// OpenFile implements vfs.FS.
func (s ScratchFS) OpenFile(path string, flag int) (vfs.File, error) {
	if flag&os.O_EXCL == 0 {
		return s.FS.OpenFile(path, flag)
	}
	reservation := s.Pool.NewReservation(s.Owner)
	file, err := NewFS(s.FS, reservation, s.Priority).OpenFile(path, flag)
	if err != nil {
		return nil, err
	}
	return scratchFile{file, reservation}, nil
}

type scratchFile struct {
	vfs.File
	reservation *Reservation
}

func (f scratchFile) Close() error {
	defer f.reservation.Release()
	return f.File.Close()
}
