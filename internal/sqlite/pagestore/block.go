package pagestore

import (
	"context"
	"iter"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
)

// block holds consecutive pages and the encoded chain.HashPage of each. A hash
// is computed once, when its page is written, and is then copied with the page.
type block struct {
	pageRun
	pageSize int
	data     []byte
	hashes   []byte
}

var blockPool = sync.Pool{New: func() any { return new(block) }}

// resetRun sizes the buffers for run, leaving their content undefined.
func (b *block) resetRun(run pageRun, pageSize int) {
	b.pageRun, b.pageSize = run, pageSize
	b.data = resizeBuffer(b.data, run.count*pageSize)
	b.hashes = resizeBuffer(b.hashes, run.count*chain.ChecksumSize)
}

func resizeBuffer[T any](buffer []T, size int) []T { return slices.Grow(buffer[:0], size)[:size] }

// slicePages returns the pages at indexes [start, end), sharing memory with b.
func (b *block) slicePages(start, end int) block {
	return block{
		pageRun:  pageRun{first: b.getNumber(start), count: end - start},
		pageSize: b.pageSize,
		data:     b.data[start*b.pageSize : end*b.pageSize],
		hashes:   b.hashes[start*chain.ChecksumSize : end*chain.ChecksumSize],
	}
}

func (b *block) getNumber(index int) uint32 { return b.first + uint32(index) }

func (b *block) getPage(index int) []byte { return b.data[index*b.pageSize:][:b.pageSize] }

func (b *block) getHash(index int) chain.Checksum {
	return chain.DecodeChecksum(b.hashes[index*chain.ChecksumSize:])
}

func (b *block) setHash(index int, hash chain.Checksum) {
	hash.Append(b.hashes[:index*chain.ChecksumSize])
}

func (b *block) computeHashes() {
	for index := range b.count {
		b.setHash(index, chain.HashPage(b.getNumber(index), b.getPage(index)))
	}
}

func (b *block) sumHashes() chain.Checksum {
	var sum chain.Checksum
	for index := range b.count {
		sum = sum.Add(b.getHash(index))
	}
	return sum
}

// getWorkerCount returns the number of goroutines that share one bulk operation.
func getWorkerCount() int { return min(runtime.GOMAXPROCS(0), 8) }

// visitRuns calls visit for each of runs in up to workerCount goroutines, and stops at the first error.
func visitRuns(
	ctx context.Context, runs iter.Seq[pageRun], workerCount int, visit func(context.Context, pageRun) error,
) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(workerCount)
	for run := range runs {
		if groupContext.Err() != nil {
			break
		}
		group.Go(func() error { return visit(groupContext, run) })
	}
	return runSteps(group.Wait, ctx.Err)
}

// sumRuns reads runs in parallel and sums their hashes.
func sumRuns(
	ctx context.Context, runs iter.Seq[pageRun], pageSize int, read func(context.Context, block) error,
) (sum chain.Checksum, err error) {
	var mutex sync.Mutex
	err = visitRuns(ctx, runs, getWorkerCount(), func(ctx context.Context, run pageRun) error {
		pages := blockPool.Get().(*block)
		defer blockPool.Put(pages)
		pages.resetRun(run, pageSize)
		if err := read(ctx, *pages); err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		sum = sum.Add(pages.sumHashes())
		return nil
	})
	return sum, err
}
