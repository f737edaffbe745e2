// Package patchlog partitions a sequence of page patches by page range, in
// bounded memory. Within a range, patches keep their order.
package patchlog

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs"
)

// extentSize is the size in bytes at which a range starts another extent. It
// bounds the memory of one VisitRange call.
const extentSize = 256 << 10

// extent is a run of one range's encoded patches: in data, or in the spill file if data is nil.
type extent struct {
	data     []byte
	offset   int64
	size     uint32
	checksum uint32
}

// Log holds the partitioned patches. After the last Add, VisitRange is safe for concurrent use.
type Log struct {
	rangePageCount uint32
	memoryLimit    int
	files          vfs.FS
	directory      string

	ranges      [][]extent
	memoryBytes int
	file        vfs.File
	fileSize    int64
}

// New returns a Log with rangePageCount pages per range. Beyond memoryLimit
// bytes it spills to an unlinked file in directory, or in os.TempDir if that is empty.
// A nil files is vfs.OS.
func New(rangePageCount uint32, memoryLimit int, files vfs.FS, directory string) *Log {
	return &Log{rangePageCount: rangePageCount, memoryLimit: memoryLimit, files: vfs.OrOS(files), directory: directory}
}

// RangeOf returns the index of the range that contains the 1-based page.
func (l *Log) RangeOf(page uint32) int { return int((page - 1) / l.rangePageCount) }

// RangeCount returns one more than the highest index of a range with a patch.
func (l *Log) RangeCount() int { return len(l.ranges) }

// Add copies patch to the end of the range at rangeIndex.
func (l *Log) Add(rangeIndex int, patch chain.PagePatch) error {
	if rangeIndex >= len(l.ranges) {
		l.ranges = append(l.ranges, make([][]extent, rangeIndex+1-len(l.ranges))...)
	}
	extents := l.ranges[rangeIndex]
	if len(extents) == 0 || extents[len(extents)-1].data == nil || len(extents[len(extents)-1].data) >= extentSize {
		extents = append(extents, extent{})
		l.ranges[rangeIndex] = extents
	}
	last := &extents[len(extents)-1]
	if required := len(last.data) + 2*binary.MaxVarintLen32 + len(patch.Data); required > cap(last.data) {
		capacity := max(required, min(2*required, extentSize+extentSize/8))
		l.memoryBytes += capacity - cap(last.data)
		last.data = append(make([]byte, 0, capacity), last.data...)
	}
	last.data = binary.AppendUvarint(last.data, uint64(patch.Page))
	last.data = append(binary.AppendUvarint(last.data, uint64(len(patch.Data))), patch.Data...)
	if l.memoryBytes > l.memoryLimit {
		if err := l.spillExtents(); err != nil {
			return fmt.Errorf("spill patches to a temporary file: %w", err)
		}
	}
	return nil
}

func (l *Log) spillExtents() error {
	if l.file == nil {
		file, err := vfs.CreateUnlinkedFile(l.files, l.directory, ".bilberry-patches-")
		if err != nil {
			return err
		}
		l.file = file
	}
	writer := bufio.NewWriterSize(l.file, extentSize)
	for _, extents := range l.ranges {
		for index := len(extents) - 1; index >= 0 && extents[index].data != nil; index-- {
			data := extents[index].data
			if _, err := writer.Write(data); err != nil {
				return err
			}
			extents[index] = extent{offset: l.fileSize, size: uint32(len(data)), checksum: uint32(xxh3.Hash(data))}
			l.fileSize += int64(len(data))
		}
	}
	l.memoryBytes = 0
	return writer.Flush()
}

// VisitRange calls visit with each patch of the range at rangeIndex, in the order
// of Add. A patch's Data is valid only during the call.
func (l *Log) VisitRange(rangeIndex int, visit func(chain.PagePatch) error) error {
	if rangeIndex >= len(l.ranges) {
		return nil
	}
	for _, current := range l.ranges[rangeIndex] {
		data, err := l.readExtent(current)
		if err != nil {
			return fmt.Errorf("read spilled patches at offset %d: %w", current.offset, err)
		}
		for decoder := chain.NewDecoder(data); decoder.Len() > 0; {
			page := decoder.ReadUvarint32()
			if err := visit(chain.PagePatch{Page: page, Data: decoder.ReadBytes(int(decoder.ReadUvarint32()))}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (l *Log) readExtent(current extent) ([]byte, error) {
	if current.data != nil {
		return current.data, nil
	}
	data := make([]byte, current.size)
	if _, err := l.file.ReadAt(data, current.offset); err != nil {
		return nil, err
	}
	if uint32(xxh3.Hash(data)) != current.checksum {
		return nil, errors.New("checksum mismatch in the temporary file")
	}
	return data, nil
}

// Close releases the spill file.
func (l *Log) Close() {
	if l.file != nil {
		_ = l.file.Close() // The file is unlinked, so its content no longer matters.
	}
}
