package memfs

import (
	"bytes"
	"slices"
)

const (
	blockSize = 4096
	// sectorSize is the unit in which a write is atomic.
	sectorSize = 512
)

// block is immutable, so that the page cache, the disk and images share it.
type block [blockSize]byte

// zeroBlock is every allocated block of zeros, so preallocation takes one pointer for each block.
var zeroBlock = new(block)

// content is one version of a file. A nil or absent block is a hole. Bytes beyond size are zero.
type content struct {
	size   int64
	blocks []*block
}

func countBlocks(size int64) int64 { return (size + blockSize - 1) / blockSize }

func (c *content) clone() content { return content{c.size, slices.Clone(c.blocks)} }

func (c *content) isAllocated(index int64) bool {
	return index < int64(len(c.blocks)) && c.blocks[index] != nil
}

func (c *content) countAllocated(firstIndex int64) (count int64) {
	for index := firstIndex; index < int64(len(c.blocks)); index++ {
		if c.isAllocated(index) {
			count++
		}
	}
	return count
}

func (c *content) getBlock(index int64) *block {
	if c.isAllocated(index) {
		return c.blocks[index]
	}
	return zeroBlock
}

func (c *content) setBlock(index int64, value *block) {
	if missing := index + 1 - int64(len(c.blocks)); missing > 0 {
		c.blocks = append(c.blocks, make([]*block, missing)...)
	}
	c.blocks[index] = value
}

func (c *content) readAt(buffer []byte, offset int64) (count int) {
	buffer = buffer[:max(0, min(int64(len(buffer)), c.size-offset))]
	for count < len(buffer) {
		position := offset + int64(count)
		count += copy(buffer[count:], c.getBlock(position / blockSize)[position%blockSize:])
	}
	return count
}

// writeInBlock writes as much of data as the block at offset takes. It leaves the size unchanged.
func (c *content) writeInBlock(data []byte, offset int64) (count int) {
	index, start := offset/blockSize, int(offset%blockSize)
	count = min(len(data), blockSize-start)
	value := c.getBlock(index)
	if !bytes.Equal(value[start:start+count], data[:count]) {
		value = new(*value)
		copy(value[start:], data)
	}
	c.setBlock(index, value)
	return count
}

// truncate sets the size and drops the blocks beyond it.
func (c *content) truncate(size int64) {
	if c.isAllocated(size/blockSize) && size < c.size {
		c.writeInBlock(zeroBlock[:], size)
	}
	c.size, c.blocks = size, c.blocks[:min(int64(len(c.blocks)), countBlocks(size))]
}

// findDataEnd returns the offset after the last byte that is not zero.
func (c *content) findDataEnd() int64 {
	for index, value := range slices.Backward(c.blocks) {
		if value != nil && value != zeroBlock && *value != *zeroBlock {
			return int64(index)*blockSize + int64(len(bytes.TrimRight(value[:], "\x00")))
		}
	}
	return 0
}
