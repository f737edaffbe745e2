package memfs

import (
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
)

// assignment points an entry at target, or removes it if target is nil.
type assignment struct {
	entry
	target *inode
}

func (a assignment) applyTo(entries map[string]*inode) {
	if a.target == nil {
		delete(entries, a.name)
	} else {
		entries[a.name] = a.target
	}
}

// directoryChange is a creation, removal or rename. It reaches the disk wholly or not at all.
type directoryChange []assignment

func (d *Disk) changeDirectories(change ...assignment) {
	for _, assigned := range change {
		assigned.applyTo(assigned.directory.entries)
	}
	d.unsynced = append(d.unsynced, change)
}

// persistChanges makes durable the changes with a selected entry, and the earlier
// changes of the same entries. Changes of different entries have no order.
func (d *Disk) persistChanges(isSelected func(entry) bool) {
	required := map[entry]bool{}
	isPersisted := make([]bool, len(d.unsynced))
	for index, change := range slices.Backward(d.unsynced) {
		if slices.ContainsFunc(change, func(a assignment) bool { return required[a.entry] || isSelected(a.entry) }) {
			isPersisted[index] = true
			for _, assigned := range change {
				required[assigned.entry] = true
			}
		}
	}
	remaining := d.unsynced[:0]
	for index, change := range d.unsynced {
		if !isPersisted[index] {
			remaining = append(remaining, change)
			continue
		}
		for _, assigned := range change {
			assigned.applyTo(assigned.directory.durableEntries)
		}
	}
	d.unsynced = remaining
}

// syncInode makes a file's content or a directory's entries durable. It does nothing for the inode's own name.
func (d *Disk) syncInode(node *inode) {
	if node.isDirectory() {
		d.persistChanges(func(e entry) bool { return e.directory == node })
		return
	}
	node.superseded = versions{}
	if len(node.unwritten) == 0 {
		node.durable = content{node.cached.size, append(node.durable.blocks[:0], node.cached.blocks...)}
		return
	}
	node.durable = node.getSyncedContent()
}

// getSyncedContent returns what an fsync would leave on the disk.
func (n *inode) getSyncedContent() content {
	synced := n.cached.clone()
	for index, value := range n.unwritten {
		if synced.isAllocated(index) && synced.blocks[index] == value {
			synced.blocks[index] = n.durable.getBlock(index)
		}
	}
	return synced
}

// PartialSyncError is an EIO with which an Interceptor fails a Sync that has stored some sectors. Seed selects them.
type PartialSyncError struct{ Seed uint64 }

func (PartialSyncError) Error() string { return syscall.EIO.Error() }
func (PartialSyncError) Unwrap() error { return syscall.EIO }

// failSync marks the dirty blocks clean without writing them, as Linux does, so that a second fsync skips them.
func (n *inode) failSync(cause error) {
	if partial, isPartial := errors.AsType[PartialSyncError](cause); isPartial {
		n.durable = newWriteback(rand.New(rand.NewPCG(partial.Seed, 0))).drawContent(n)
	}
	n.unwritten, n.superseded = map[int64]*block{}, versions{}
	for index := range int64(len(n.cached.blocks)) {
		if n.cached.getBlock(index) != n.durable.getBlock(index) {
			n.unwritten[index] = n.cached.blocks[index]
		}
	}
}

// EvictCleanPages empties the page cache as memory pressure does, so the data of a failed fsync disappears.
func (d *Disk) EvictCleanPages() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.root.visitFiles("/", func(_ string, file *inode) { file.cached, file.unwritten = file.getSyncedContent(), nil })
}
