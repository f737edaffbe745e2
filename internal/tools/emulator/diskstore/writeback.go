package diskstore

import (
	"context"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/vfs"
)

const (
	// minWritebackBytes leaves small extents, whose total is small too, to the kernel.
	minWritebackBytes  = 256 << 10
	writebackStepBytes = 2 << 20
	// writebackDelay spares the disk the extents that are soon deleted. The kernel waits 30 s.
	writebackDelay       = 5 * time.Second
	writebackQueueLength = 1 << 14
)

// writebackQueue writes large extents to the disk in small steps, without delaying their upload. The kernel
// would submit gigabytes at once, and the log fsyncs of nodes on the same disk would wait behind them.
type writebackQueue struct {
	files   vfs.FS
	pending chan dirtyFile
}

type dirtyFile struct {
	path    string
	size    int64
	dueTime time.Time
}

func startWriteback(ctx context.Context, files vfs.FS) *writebackQueue {
	q := &writebackQueue{files: files, pending: make(chan dirtyFile, writebackQueueLength)}
	go func() {
		for {
			select {
			case file := <-q.pending:
				if contextutil.Sleep(ctx, time.Until(file.dueTime)) {
					q.writeFile(file)
				}
			case <-ctx.Done():
				return
			}
		}
	}()
	return q
}

// addFile leaves the file to the kernel if the queue is full.
func (q *writebackQueue) addFile(path string, size int64) {
	if size < minWritebackBytes {
		return
	}
	select {
	case q.pending <- dirtyFile{path, size, time.Now().Add(writebackDelay)}:
	default:
	}
}

// writeFile ignores errors: the file may have been deleted, and the kernel writes whatever remains.
func (q *writebackQueue) writeFile(file dirtyFile) {
	handle, err := vfs.Open(q.files, file.path)
	if err != nil {
		return
	}
	defer handle.Close()
	for offset := int64(0); offset < file.size && err == nil; offset += writebackStepBytes {
		err = handle.Writeback(vfs.WaitAfter, offset, writebackStepBytes)
	}
}
