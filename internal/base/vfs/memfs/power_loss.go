package memfs

import (
	"math/rand/v2"
	"slices"
)

// maxVersionCount bounds the memory of a file that is rewritten and never synced.
const maxVersionCount = 8

// versions holds the states that a file had between its last fsync and its newest content.
type versions struct {
	sizes  []int64
	blocks map[int64][]*block
}

// recordSize precedes a change of the size.
func (n *inode) recordSize() {
	if n.cached.size != n.durable.size {
		n.superseded.sizes = appendVersion(n.superseded.sizes, n.cached.size)
	}
}

// recordBlock precedes a write to the block at index.
func (n *inode) recordBlock(index int64) {
	current := n.cached.getBlock(index)
	if n.isUnlinked || current == n.durable.getBlock(index) || current == n.unwritten[index] {
		return
	}
	if n.superseded.blocks == nil {
		n.superseded.blocks = map[int64][]*block{}
	}
	n.superseded.blocks[index] = appendVersion(n.superseded.blocks[index], current)
}

func appendVersion[T comparable](older []T, version T) []T {
	if len(older) > 0 && older[len(older)-1] == version {
		return older
	}
	return append(older[max(0, len(older)+1-maxVersionCount):], version)
}

// CutPower kills every process and keeps a subset of the unsynced sectors, file sizes and directory changes.
// seed selects the subset: none, all, or a random part. A sector or size may have any of its unsynced versions.
func (d *Disk) CutPower(seed uint64) {
	progress := newWriteback(rand.New(rand.NewPCG(seed, 0)))
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.persistChanges(func(entry) bool { return progress.isMetadataKept() })
	d.reboot(d.root.copyDurableTree(progress.drawContent))
}

// CloneAfterPowerLoss returns an independent disk in a state that CutPower could leave, with no unsynced
// directory change.
func (d *Disk) CloneAfterPowerLoss(seed uint64) *Disk {
	return d.cloneDurableTree(newWriteback(rand.New(rand.NewPCG(seed, 0))).drawContent)
}

// CloneDurable returns an independent disk with only the synced changes.
func (d *Disk) CloneDurable() *Disk {
	return d.cloneDurableTree(func(file *inode) content { return file.durable })
}

func (d *Disk) cloneDurableTree(getContent func(*inode) content) *Disk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	clone := NewDisk(0)
	clone.reboot(d.root.copyDurableTree(getContent))
	return clone
}

// writeback selects the unsynced changes that have reached the disk. Data and metadata
// have separate rates, so that a rename can outlive the data that it was to publish.
type writeback struct {
	random                       *rand.Rand
	isSectorKept, isMetadataKept func() bool
}

func newWriteback(random *rand.Rand) writeback {
	return writeback{random, drawFilter(random), drawFilter(random)}
}

func drawFilter(random *rand.Rand) func() bool {
	rates := []float64{0, 0, 0.1, 0.5, 0.9, 1}
	rate := rates[random.IntN(len(rates))]
	return func() bool { return random.Float64() < rate }
}

// drawContent returns the durable content of file with the selected changes.
func (w writeback) drawContent(file *inode) content {
	mixed, newest := file.durable.clone(), file.getSyncedContent()
	if w.isMetadataKept() {
		sizes := append(slices.Clip(file.superseded.sizes), newest.size)
		if size := sizes[w.drawVersionIndex(len(sizes))]; size != mixed.size {
			mixed.truncate(size)
		}
	}
	end := min(mixed.size, newest.size)
	for index := range countBlocks(end) {
		blocks := append(slices.Clip(file.superseded.blocks[index]), newest.getBlock(index))
		if len(blocks) == 1 && blocks[0] == mixed.getBlock(index) {
			continue
		}
		for start := index * blockSize; start < min(end, (index+1)*blockSize); start += sectorSize {
			if w.isSectorKept() {
				source := blocks[w.drawVersionIndex(len(blocks))]
				mixed.writeInBlock(source[start%blockSize:][:min(sectorSize, end-start)], start)
			}
		}
	}
	return mixed
}

// drawVersionIndex selects the newest of versionCount versions at least half of the time.
func (w writeback) drawVersionIndex(versionCount int) int {
	return min(w.random.IntN(2*versionCount-1), versionCount-1)
}
