package memfs

import (
	"math/rand/v2"
	"slices"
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

// failSync marks the dirty blocks clean without writing them, as Linux does, so that a second fsync skips them.
func (n *inode) failSync() {
	n.unwritten = map[int64]*block{}
	for index := range int64(len(n.cached.blocks)) {
		if n.cached.getBlock(index) != n.durable.getBlock(index) {
			n.unwritten[index] = n.cached.blocks[index]
		}
	}
}

// CutPower kills every process and keeps a subset of the unsynced sectors, file sizes
// and directory changes. seed selects the subset: none, all, or a random part.
func (d *Disk) CutPower(seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	// Data and metadata have separate rates, so that a rename can outlive the data that it was to publish.
	isSectorKept, isMetadataKept := drawFilter(random), drawFilter(random)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.persistChanges(func(entry) bool { return isMetadataKept() })
	d.reboot(d.root.copyTree(
		func(n *inode) map[string]*inode { return n.durableEntries },
		func(n *inode) content {
			return mixContent(n.durable, n.getSyncedContent(), isMetadataKept(), isSectorKept)
		},
	))
}

func drawFilter(random *rand.Rand) func() bool {
	rates := []float64{0, 0, 0.1, 0.5, 0.9, 1}
	rate := rates[random.IntN(len(rates))]
	return func() bool { return random.Float64() < rate }
}

// mixContent returns a file with the size of older or newer, and each sector of either.
func mixContent(older, newer content, hasNewerSize bool, isSectorKept func() bool) content {
	mixed := older.clone()
	if hasNewerSize && newer.size != older.size {
		mixed.truncate(newer.size)
	}
	end := min(mixed.size, newer.size)
	for index := range countBlocks(end) {
		source := newer.getBlock(index)
		if source == mixed.getBlock(index) {
			continue
		}
		for start := index * blockSize; start < min(end, (index+1)*blockSize); start += sectorSize {
			if isSectorKept() {
				mixed.writeInBlock(source[start%blockSize:][:min(sectorSize, end-start)], start)
			}
		}
	}
	return mixed
}
