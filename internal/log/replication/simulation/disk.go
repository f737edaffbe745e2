package simulation

import (
	"slices"

	"bilberry.dev/bilberry/internal/log/replication/protocol"
)

// file is one copy of a log. Every byte is a frame.
type file struct {
	metadata protocol.Metadata
	start    uint64
	frames   []byte
	synced   uint64
}

// disk holds files by epoch.
type disk map[uint64]*file

// computeFrame returns the only correct frame at offset.
func computeFrame(epoch, offset uint64) byte { return byte((epoch*97 + offset) % 251) }

func (f *file) getEnd() uint64 { return f.start + uint64(len(f.frames)) }

// readFrames returns false if f, which may be nil, does not hold the range.
func (f *file) readFrames(from, to uint64) ([]byte, bool) {
	if f == nil || from < f.start || to > f.getEnd() {
		return nil, false
	}
	return slices.Clone(f.frames[from-f.start : to-f.start]), true
}

func (d disk) cloneSynced() disk {
	cloned := disk{}
	for epoch, f := range d {
		cloned[epoch] = &file{f.metadata, f.start, slices.Clone(f.frames[:f.synced-f.start]), f.synced}
	}
	return cloned
}

// writeWork performs work without the final fsync.
func (d disk) writeWork(epoch uint64, work protocol.DiskWork) {
	if work.Reset {
		d[epoch] = &file{start: work.Metadata.Base, synced: work.Metadata.Base}
	}
	f := d[epoch]
	if work.Metadata != nil {
		f.metadata = *work.Metadata
	}
	if start := min(work.TrimBefore, f.synced); start > f.start {
		f.start, f.frames = start, f.frames[start-f.start:]
	}
	f.frames = append(f.frames, slices.Concat(work.Frames...)...)
}
