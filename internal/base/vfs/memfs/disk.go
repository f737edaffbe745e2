// Package memfs is an in-memory disk for tests and simulations. It loses unsynced
// changes as POSIX allows, fills up, and can be damaged and rolled back. It starts
// no goroutine and never waits, so it works under testing/synctest.
//
// There is no working directory: a relative path starts at the root.
package memfs

import (
	"path/filepath"
	"strings"
	"sync"
	"syscall"
)

const defaultCapacityBytes = 1 << 40

// Disk is a disk together with its machine's page cache. It is safe for concurrent use.
type Disk struct {
	mutex          sync.Mutex
	root           *inode
	capacityBlocks int64
	usedBlocks     int64
	// unsynced holds the directory changes that a power loss may drop, oldest first.
	unsynced []directoryChange
	// bootCount identifies the processes that are alive.
	bootCount int
}

// NewDisk returns an empty disk of capacityBytes, or of 1 TiB if that is zero.
func NewDisk(capacityBytes int64) *Disk {
	disk := &Disk{root: newDirectory()}
	disk.SetCapacity(capacityBytes)
	return disk
}

// SetCapacity changes the capacity as NewDisk sets it. It may be less than UsedBytes.
func (d *Disk) SetCapacity(capacityBytes int64) {
	if capacityBytes == 0 {
		capacityBytes = defaultCapacityBytes
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.capacityBlocks = capacityBytes / blockSize
}

// UsedBytes returns the space of the files' allocated blocks. Directories take none.
func (d *Disk) UsedBytes() int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.usedBlocks * blockSize
}

func (d *Disk) countFreeBlocks() int64 { return max(0, d.capacityBlocks-d.usedBlocks) }

// reboot kills every process and continues with the tree at root.
func (d *Disk) reboot(root *inode) {
	d.root, d.unsynced, d.usedBlocks = root, nil, 0
	d.bootCount++
	root.visitFiles("/", func(_ string, file *inode) { d.usedBlocks += file.cached.countAllocated(0) })
}

// releaseIfUnused frees the space of a file that has neither a name nor a handle.
func (d *Disk) releaseIfUnused(file *inode) {
	if file.isUnlinked && file.openCount == 0 {
		d.usedBlocks -= file.cached.countAllocated(0)
	}
}

// findEntry resolves all but the last element of path. The entry need not exist.
func (d *Disk) findEntry(path string) (entry, error) {
	directory := d.root
	remainder := strings.TrimPrefix(filepath.Join("/", path), "/")
	for {
		name, rest, hasMore := strings.Cut(remainder, "/")
		if !hasMore {
			return entry{directory, name}, nil
		}
		switch directory, remainder = directory.entries[name], rest; {
		case directory == nil:
			return entry{}, syscall.ENOENT
		case !directory.isDirectory():
			return entry{}, syscall.ENOTDIR
		}
	}
}

func (d *Disk) findInode(path string) (*inode, error) {
	found, err := d.findEntry(path)
	if err != nil {
		return nil, err
	}
	if node := found.getInode(); node != nil {
		return node, nil
	}
	return nil, syscall.ENOENT
}
