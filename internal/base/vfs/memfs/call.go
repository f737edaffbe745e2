package memfs

// Operation is the kind of a system call.
type Operation string

// The operations. OpenFile is Create with O_CREATE, and is followed by Truncate
// with O_TRUNC. RemoveAll is a Remove for each file and directory.
const (
	Open      Operation = "open"
	Stat      Operation = "stat"
	Read      Operation = "read"
	Lock      Operation = "flock"
	Writeback Operation = "sync_file_range"
	Create    Operation = "create"
	Mkdir     Operation = "mkdir"
	Write     Operation = "write"
	Allocate  Operation = "fallocate"
	Truncate  Operation = "truncate"
	Sync      Operation = "fsync"
	Rename    Operation = "rename"
	Remove    Operation = "remove"
)

// IsMutation reports whether the operation may change the page cache or the disk.
func (o Operation) IsMutation() bool {
	switch o {
	case Create, Mkdir, Write, Allocate, Truncate, Sync, Rename, Remove:
		return true
	}
	return false
}

// Call is a system call that is about to run.
type Call struct {
	Operation Operation
	// Path is, for a call on a handle, the path that opened it.
	Path string
	// NewPath is the target of Rename.
	NewPath string
	// Length is the new size for Truncate.
	Offset, Length int64
	// Data is the caller's buffer for WriteAt. It is valid only during the call.
	Data []byte
}

// Interceptor runs before each call of a live process, with no lock held. It may
// inspect or damage the disk, kill the process, or sleep to simulate latency. An error
// fails the call. After a failed Sync, a file's unsynced data stays readable until
// Disk.EvictCleanPages, and reaches the disk only if it is written again.
type Interceptor func(Call) error
