package hrana

import (
	"io"
	"slices"
	"sync"
)

// chunkBytes is the size at which a responseBuffer starts a new chunk.
const chunkBytes = 60 << 10

// pooledChunk has room for what is written between two calls of rotateTail.
type pooledChunk [chunkBytes + 4<<10]byte

// chunkPool keeps refused and sent responses from doubling the heap as garbage.
var chunkPool = sync.Pool{New: func() any { return new(pooledChunk) }}

// responseBuffer holds a response in chunks, so that growth neither copies it nor needs twice its size.
type responseBuffer struct {
	chunks [][]byte
	// tail follows chunks. Writers append to it directly.
	tail []byte
	// The sums of the lengths and of the capacities of chunks.
	chunkLength, chunkCapacity int
}

func (b *responseBuffer) getLength() int { return b.chunkLength + len(b.tail) }

func (b *responseBuffer) getCapacity() int { return b.chunkCapacity + cap(b.tail) }

// getLastByte requires a buffer that is not empty.
func (b *responseBuffer) getLastByte() byte {
	last := b.tail
	if len(last) == 0 {
		last = b.chunks[len(b.chunks)-1]
	}
	return last[len(last)-1]
}

// getChunkFrom returns the bytes from offset to the end of their chunk.
func (b *responseBuffer) getChunkFrom(offset int) []byte {
	chunk, start := b.tail, b.chunkLength
	for index := len(b.chunks) - 1; offset < start; index-- {
		chunk, start = b.chunks[index], start-len(b.chunks[index])
	}
	return chunk[offset-start:]
}

// rotateTail turns the tail into a chunk if byteCount more bytes would take it beyond chunkBytes.
func (b *responseBuffer) rotateTail(byteCount int) {
	if len(b.tail) > 0 && len(b.tail)+byteCount > chunkBytes {
		b.appendChunk(chunkPool.Get().(*pooledChunk)[:0])
	}
}

// appendChunk makes chunk the tail. The previous tail must not be empty.
func (b *responseBuffer) appendChunk(chunk []byte) {
	b.chunkLength, b.chunkCapacity = b.getLength(), b.getCapacity()
	b.chunks, b.tail = append(b.chunks, b.tail), chunk
}

// removeTail makes the last chunk the tail.
func (b *responseBuffer) removeTail() {
	last := len(b.chunks) - 1
	b.tail, b.chunks[last] = b.chunks[last], nil
	b.chunks = b.chunks[:last]
	b.chunkLength, b.chunkCapacity = b.chunkLength-len(b.tail), b.chunkCapacity-cap(b.tail)
}

// truncate discards everything after length bytes.
func (b *responseBuffer) truncate(length int) {
	for length < b.chunkLength {
		if cap(b.tail) == len(pooledChunk{}) {
			chunkPool.Put((*pooledChunk)(b.tail[:cap(b.tail)]))
		}
		b.removeTail()
	}
	b.tail = b.tail[:length-b.chunkLength]
}

// replaceRange replaces the bytes from start to end with replacement. It copies at most one chunk.
func (b *responseBuffer) replaceRange(start, end int, replacement []byte) {
	var following [][]byte
	for end < b.chunkLength {
		following = append(following, b.tail)
		b.removeTail()
	}
	replacement = append(replacement, b.tail[end-b.chunkLength:]...)
	b.truncate(start)
	b.tail = append(b.tail, replacement...)
	for _, chunk := range slices.Backward(following) {
		b.appendChunk(chunk)
	}
}

func (b *responseBuffer) writeTo(writer io.Writer) error {
	for _, chunk := range b.chunks {
		if _, err := writer.Write(chunk); err != nil {
			return err
		}
	}
	_, err := writer.Write(b.tail)
	return err
}
