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

// damagedFrame is no result of computeFrame.
const damagedFrame = 255

// computeFrame returns the only correct frame at offset.
func computeFrame(epoch, offset uint64) byte { return byte((epoch*97 + offset) % 251) }

func (f *file) getEnd() uint64 { return f.start + uint64(len(f.frames)) }

// readFrames returns the frames from the offset from up to to, or up to the first
// one that is damaged or that f, which may be nil, does not hold.
func (f *file) readFrames(from, to uint64) (frames []byte) {
	for offset := from; f != nil && offset >= f.start && offset < min(to, f.getEnd()); offset++ {
		frame := f.frames[offset-f.start]
		if frame != computeFrame(f.metadata.Log.Epoch, offset) {
			break
		}
		frames = append(frames, frame)
	}
	return frames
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
