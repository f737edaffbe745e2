package restore

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	maxConcurrency   = 32
	chunkMemoryLimit = 160 << 20
	// A worker decodes and writes for about a quarter of its time, so four share an image.
	workersPerImage  = 4
	minImageCount    = 3
	patchMemoryLimit = 96 << 20
	// logReadAheadBytes covers the fetched and decoded blocks of maxLogConcurrency.
	logReadAheadBytes = 72 << 20
	// pieceCompressionRatio estimates the uncompressed size of a pack piece, which is not recorded.
	pieceCompressionRatio = 3
)

// buffers holds a compressed chunk for each worker, and the uncompressed images that they share.
type buffers struct {
	chunks [][]byte
	images chan []byte
}

// withBuffers calls use once the budget admits the execution. The buffers are
// valid until use returns. They are outside the Go heap, where the garbage
// collector would let an equal amount of garbage accumulate beside them.
func (e *execution) withBuffers(ctx context.Context, rangeCount int, use func(buffers) error) error {
	chunkSize := 1
	for _, chunk := range e.chunks {
		chunkSize = max(chunkSize, int(chunk.Size))
	}
	imageSize := max(1, e.getRangeSize(0, max(e.generation.Base.PageCount, e.target.PageCount)))
	workerCount := max(1, min(e.options.Concurrency, rangeCount, chunkMemoryLimit/chunkSize))
	imageCount := max(min(workerCount, minImageCount), workerCount/workersPerImage)
	imagesSize, logSize := imageCount*imageSize, estimateLogSize(e.steps)
	totalSize := imagesSize + workerCount*chunkSize

	memoryBytes := int64(totalSize) + min(2*logSize, patchMemoryLimit) + min(logSize, logReadAheadBytes)
	layerBytes, cacheBytes := e.estimateLayerMemory()
	memoryBytes += min(2*layerBytes, cacheBytes+int64(workerCount)*rangeWindowBytes)
	release, err := e.options.Budget.reserveMemory(ctx, e.getTargetSize()+logSize+layerBytes, memoryBytes)
	if err != nil {
		return err
	}
	defer release()
	memory, err := unix.Mmap(-1, 0, totalSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return fmt.Errorf("allocate %d bytes of restore buffers: %w", totalSize, err)
	}
	defer func() { _ = unix.Munmap(memory) }() // It fails only for a slice that Mmap did not return.

	allocated := buffers{chunks: slices.Collect(slices.Chunk(memory[imagesSize:], chunkSize)), images: make(chan []byte, imageCount)}
	for image := range slices.Chunk(memory[:imagesSize], imageSize) {
		allocated.images <- image
	}
	return use(allocated)
}

// estimateLogSize returns the uncompressed size in bytes of the sections and pieces of steps.
func estimateLogSize(steps []step) (size int64) {
	for _, current := range steps {
		switch {
		case current.segment == nil:
			size += current.piece.Size * pieceCompressionRatio
		case current.useMerged:
			size += current.segment.Merged.RawBytes
		default:
			size += current.segment.History.RawBytes
		}
	}
	return size
}
