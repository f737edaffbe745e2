package nodelog

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/log/logfile"
)

const relocatedInfix = ".relocated-"

// sortLogDirectories orders logs by epoch. An epoch's relocated records precede
// the rest of its log.
func sortLogDirectories(parent string, children []os.DirEntry) []string {
	var directories []string
	for _, child := range children {
		if child.IsDir() {
			directories = append(directories, filepath.Join(parent, child.Name()))
		}
	}
	slices.SortFunc(directories, func(a, b string) int { return strings.Compare(a+"~", b+"~") })
	return directories
}

// Reclaim removes the files that hold only released records. If more than
// maxWastedBytes of released records remain, it first copies the retained
// records out from between them, so that a lagging tenant does not hold the
// space of the others.
func (l *Log) Reclaim(ctx context.Context, maxWastedBytes int64) error {
	l.reclaimLock.Lock()
	defer l.reclaimLock.Unlock()
	if err := l.removeReleasedFiles(); err != nil {
		return err
	}
	shippedOffset := l.shippedOffset.Load()
	wastedBytes := l.measureShippedBytes(shippedOffset)
	if wastedBytes <= maxWastedBytes {
		return nil
	}
	ranges, retainedBytes := l.findShippedRanges(shippedOffset)
	// The second bound limits the bytes copied for each byte reclaimed.
	if wastedBytes -= retainedBytes; wastedBytes <= maxWastedBytes || wastedBytes < retainedBytes/4 {
		return nil
	}
	return l.relocateAndRemove(ctx, ranges, retainedBytes)
}

// DropReleasedBefore is Reclaim for every released record of an earlier log, or below boundary, which is
// a result of logfile.Log.Rotate. It relocates nothing before the stream index covers boundary.
func (l *Log) DropReleasedBefore(ctx context.Context, boundary uint64) error {
	l.reclaimLock.Lock()
	defer l.reclaimLock.Unlock()
	if err := l.removeReleasedFiles(); err != nil {
		return err
	}
	shippedOffset := l.shippedOffset.Load()
	ranges, retainedBytes := l.findShippedRanges(shippedOffset)
	wastedBytes := l.measureShippedBytes(shippedOffset) - retainedBytes
	if shippedOffset < boundary || len(l.earlier) == 0 && l.File().Start() >= boundary || wastedBytes <= 0 || len(ranges) == 0 {
		return nil
	}
	return l.relocateAndRemove(ctx, ranges, retainedBytes)
}

// measureShippedBytes returns the size of the frames in earlier logs and below shippedOffset.
func (l *Log) measureShippedBytes(shippedOffset uint64) int64 {
	size := int64(shippedOffset) - int64(l.File().Start())
	for _, earlier := range l.earlier {
		size += earlier.file.Size()
	}
	return size
}

func (l *Log) relocateAndRemove(ctx context.Context, ranges []txidRange, retainedBytes int64) error {
	if err := l.relocateRanges(ctx, ranges); err != nil {
		return fmt.Errorf("relocate %d bytes of retained log records: %w", retainedBytes, err)
	}
	return l.removeReleasedFiles()
}

// getRelocationDirectory returns where a relocation builds its log.
func (l *Log) getRelocationDirectory() string { return filepath.Dir(l.directory) + ".relocating" }

// removeReleasedFiles removes files strictly from the oldest on. A void record
// therefore never outlives the later attach entry that marks it as void.
func (l *Log) removeReleasedFiles() error {
	firstOffsets := l.findFirstRetainedOffsets()
	for len(l.earlier) > 0 {
		oldest := l.earlier[0]
		if offset, retained := firstOffsets[oldest.file]; retained {
			if err := oldest.file.TrimBefore(offset); err != nil || slices.ContainsFunc(l.earlier, l.needsCurrentLog) {
				return err
			}
			break
		}
		if err := errors.Join(oldest.file.RemoveFiles(), l.disk.Sync(filepath.Dir(l.directory))); err != nil {
			return err
		}
		l.earlier = l.earlier[1:]
	}
	return l.File().TrimBefore(firstOffsets[l.File()])
}

// findFirstRetainedOffsets returns the lowest offset that is needed in each log.
func (l *Log) findFirstRetainedOffsets() map[*logfile.Log]uint64 {
	l.filesMutex.Lock()
	defer l.filesMutex.Unlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	firstOffsets := map[*logfile.Log]uint64{l.File(): l.shippedOffset.Load()}
	for _, tenant := range l.tenants {
		for extents := tenant.extents; len(extents) > 0; {
			first := extents[0]
			if offset, found := firstOffsets[first.file]; !found || first.offset < offset {
				firstOffsets[first.file] = first.offset
			}
			extents = extents[sort.Search(len(extents), func(i int) bool { return extents[i].file != first.file }):]
		}
	}
	return firstOffsets
}

// needsCurrentLog reports whether an entry of the current log may mark a record
// of log as void. Of relocated records, only those of a tenant that was not
// attached can be void, and no entry says so until that tenant is attached.
func (l *Log) needsCurrentLog(log earlierLog) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return !strings.HasPrefix(log.directory, l.directory+relocatedInfix) || slices.ContainsFunc(log.unattached, txidRange.isSupersededLocked)
}

// txidRange selects a tenant's transactions above after and up to through.
type txidRange struct {
	tenant         *TenantLog
	after, through chain.Txid
	// wasAttached and attachCount are the tenant's state when the range was selected.
	wasAttached bool
	attachCount int
}

// isSupersededLocked reports whether the range's txids may have been used again.
func (r txidRange) isSupersededLocked() bool {
	return !r.wasAttached && (r.tenant.attachCount != r.attachCount || r.tenant.log.tenants[r.tenant.id] != r.tenant)
}

// findShippedRanges returns the runs of consecutive transactions that lie wholly below shippedOffset.
func (l *Log) findShippedRanges(shippedOffset uint64) (ranges []txidRange, size int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, tenant := range l.tenants {
		extents := tenant.extents
		count := min(tenant.searchOffsetLocked(shippedOffset), tenant.searchLocked(tenant.head.Txid+1, 0))
		size += sumSizes(extents[:count])
		if count < len(extents) {
			count = tenant.searchLocked(extents[count].txid, 0)
		}
		ranges = append(ranges, tenant.listRangesLocked(extents[:count])...)
	}
	return ranges, size
}

// listRangesLocked returns the runs of consecutive transactions in extents.
func (t *TenantLog) listRangesLocked(extents []extent) (ranges []txidRange) {
	for index, current := range extents {
		if index == 0 || current.txid > extents[index-1].txid+1 {
			ranges = append(ranges, txidRange{t, current.txid - 1, 0, t.attached, t.attachCount})
		}
		ranges[len(ranges)-1].through = current.txid
	}
	return ranges
}

// relocateRanges copies ranges to a new log and points their extents at it.
func (l *Log) relocateRanges(ctx context.Context, ranges []txidRange) error {
	l.relocationCount++
	directory := fmt.Sprintf("%s%s%010d", l.directory, relocatedInfix, l.relocationCount)
	// A scan must never see an incomplete copy, so it is built outside the scanned directory.
	temporary := l.getRelocationDirectory()
	defer func() { _ = l.disk.RemoveAll(temporary) }() // The next relocation removes what remains.
	copies, err := copyRanges(ctx, l.disk, temporary, ranges)
	if err != nil {
		return err
	}
	if err := errors.Join(l.disk.Rename(temporary, directory), l.disk.Sync(filepath.Dir(directory))); err != nil {
		return err
	}
	file, err := logfile.Open(l.disk, directory, 0)
	if err != nil {
		return err
	}
	l.earlier = append(l.earlier, earlierLog{directory, file, slices.DeleteFunc(slices.Clone(ranges), func(r txidRange) bool { return r.wasAttached })})
	for index, moved := range ranges {
		moved.replaceExtents(file, copies[index])
	}
	return nil
}

func copyRanges(ctx context.Context, disk vfs.FS, directory string, ranges []txidRange) (copies [][]extent, err error) {
	if err := disk.RemoveAll(directory); err != nil {
		return nil, err
	}
	file, err := logfile.Open(disk, directory, 0)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	copies = make([][]extent, len(ranges))
	for index, moved := range ranges {
		if copies[index], err = copyRange(ctx, file, moved); err != nil {
			return nil, err
		}
	}
	_, err = file.Sync()
	return copies, err
}

func copyRange(ctx context.Context, file *logfile.Log, moved txidRange) (extents []extent, err error) {
	var payload []byte
	for entry, err := range moved.tenant.readEntries(moved.findReleasedTxid(), moved.through) {
		if err := errors.Join(err, ctx.Err()); err != nil {
			return nil, err
		}
		payload = AppendEntry(payload[:0], &entry)
		offset, end, err := file.Append(payload)
		if err == nil && offset/bulkWindow != end/bulkWindow {
			_, err = file.Sync()
		}
		if err != nil {
			return nil, err
		}
		extents = append(extents, extent{entry.Record.Txid, nil, offset, uint32(end - offset), entry.Record.Part})
	}
	return extents, nil
}

// findReleasedTxid returns the txid after which the range is still retained. On a node with
// many tenants, some release their records between the selection of the ranges and their copy.
func (r txidRange) findReleasedTxid() chain.Txid {
	t := r.tenant
	t.log.mutex.Lock()
	defer t.log.mutex.Unlock()
	switch {
	case len(t.extents) == 0:
		return r.through
	case r.isSupersededLocked():
		return r.after
	}
	return max(r.after, t.extents[0].txid-1)
}

// replaceExtents points the records that are still retained at their copies in file.
func (r txidRange) replaceExtents(file *logfile.Log, copies []extent) {
	t := r.tenant
	t.log.mutex.Lock()
	defer t.log.mutex.Unlock()
	if r.isSupersededLocked() {
		return
	}
	// Records may have been released, dropped or truncated meanwhile.
	for _, replacement := range copies {
		index := t.searchLocked(replacement.txid, replacement.part)
		if index < len(t.extents) && t.extents[index].txid == replacement.txid && t.extents[index].part == replacement.part {
			replacement.file = file
			t.extents[index] = replacement
		}
	}
}
