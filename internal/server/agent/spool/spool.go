// Package spool keeps the captured transactions of one database on the agent's disk until they are published.
package spool

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/sourceapi"
	"bilberry.dev/bilberry/internal/base/vfs"
)

const (
	segmentSuffix = ".spool"
	segmentBytes  = 4 << 20
	// idleSegmentBytes is the size above which a last segment is replaced once it is published.
	idleSegmentBytes = 4 << 10
	// EntryBytes is the patch volume at which a writer ends an Entry, so that Read can return any.
	EntryBytes = 1 << 20
	readBytes  = sourceapi.TargetBodyBytes
)

// ErrDamaged means that entries are unreadable, as after a power failure.
var ErrDamaged = errors.New("the spool is damaged")

// Position is a boundary between entries. The zero value precedes them all.
type Position struct {
	Segment uint64
	Offset  int64
}

// IsBefore reports whether p precedes other.
func (p Position) IsBefore(other Position) bool {
	return p.Segment < other.Segment || p.Segment == other.Segment && p.Offset < other.Offset
}

// segment is a file that starts with a StateOnly entry, so that no earlier one is needed. No transaction spans two.
type segment struct {
	number uint64
	// size ends the last whole transaction, whose txid is lastTxid.
	size     int64
	lastTxid chain.Txid
	// endsInResync is set if a later segment has the commit of pages that are staged by its end.
	endsInResync bool
	isSynced     bool
}

func (s *segment) setLastState(state State) {
	// A node keeps the pages of an initial copy through its restarts.
	s.lastTxid, s.endsInResync = state.Base.Txid, state.IsStaging && state.Base != sourceapi.Base{}
}

// Spool is a queue of entries with one writer and one reader, which may be different goroutines.
// It keeps no file open, since an agent has thousands.
type Spool struct {
	files     vfs.FS
	directory string
	budget    *Budget

	mutex    sync.Mutex
	segments []*segment
	// usedBytes is the size of the segments.
	usedBytes int64
	// state is that of the last entry, and flushedState that of the last one in a segment.
	state, flushedState State
	// buffer follows the last segment and partBytes of Part entries. hasOpenParts is set until their Commit.
	buffer            []byte
	partBytes         int64
	hasOpenParts      bool
	isDirectorySynced bool
	// hasFailedFlush is set while the disk does not take the buffer.
	hasFailedFlush bool
	// isPublished is set while every entry is published.
	isPublished bool
}

// Open reads the spool in directory, which exists. Without a usable segment it is empty until Reset.
func Open(files vfs.FS, directory string, budget *Budget) (*Spool, error) {
	s := &Spool{files: files, directory: directory, budget: budget}
	names, err := files.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	budget.spoolCount.Add(1)
	names = slices.DeleteFunc(names, func(entry fs.DirEntry) bool { return !IsSegmentName(entry.Name()) })
	for index, name := range names {
		number, _ := parseSegmentName(name.Name())
		if err := s.loadSegment(number, index+1 == len(names)); err != nil {
			s.Close()
			return nil, err
		}
	}
	s.flushedState = s.state
	return s, nil
}

// loadSegment removes a torn end. It reads only the start of a segment that has a successor.
func (s *Spool) loadSegment(number uint64, isLast bool) error {
	info, err := s.files.Stat(s.getPath(number))
	if err != nil {
		return err
	}
	loaded, isEmpty := &segment{number: number, size: info.Size()}, true
	for position := (Position{number, 0}); position.Offset < info.Size(); {
		entries, err := s.readEntries(position, info.Size())
		if errors.Is(err, ErrDamaged) {
			break
		} else if err != nil {
			return err
		}
		if isEmpty && len(s.segments) > 0 {
			s.getLast().setLastState(entries[0].State)
		}
		for _, entry := range entries {
			if position, isEmpty = entry.End, false; entry.Kind != Part {
				loaded.size, s.state = entry.End.Offset, entry.State
				loaded.setLastState(entry.State)
			}
		}
		if !isLast && position.Offset < info.Size() {
			// If no successor is usable, the next State is too old for its page hashes, which starts a download.
			loaded.size = info.Size()
			break
		}
	}
	if isEmpty {
		return s.files.Remove(s.getPath(number))
	}
	s.segments = append(s.segments, loaded)
	s.addUsedBytes(loaded.size)
	return s.truncateLast()
}

// Close returns the spool's size to the Budget. It does not write buffered entries.
func (s *Spool) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.addUsedBytes(-s.usedBytes)
	s.budget.spoolCount.Add(-1)
	s.segments = nil
}

func (s *Spool) getPath(number uint64) string {
	return filepath.Join(s.directory, formatSegmentName(number))
}

func formatSegmentName(number uint64) string { return fmt.Sprintf("%016x%s", number, segmentSuffix) }

func parseSegmentName(name string) (number uint64, isSegment bool) {
	number, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 16, 64)
	return number, err == nil && name == formatSegmentName(number)
}

// IsSegmentName reports whether a Spool can create a file with name.
func IsSegmentName(name string) bool {
	_, isSegment := parseSegmentName(name)
	return isSegment
}

func (s *Spool) getLast() *segment { return s.segments[len(s.segments)-1] }

func (s *Spool) useFile(number uint64, flag int, use func(vfs.File) error) error {
	file, err := s.files.OpenFile(s.getPath(number), flag)
	if err != nil {
		return err
	}
	return errors.Join(use(file), file.Close())
}

func (s *Spool) truncateLast() error {
	return s.useFile(s.getLast().number, os.O_WRONLY, func(file vfs.File) error { return file.Truncate(s.getLast().size) })
}

// GetState returns the State of the last entry, and false if the spool is empty.
func (s *Spool) GetState() (_ State, isPresent bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state, len(s.segments) > 0
}

// GetFlushedState returns the State with which the spool would open after the end of the process.
func (s *Spool) GetFlushedState() State {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.flushedState
}

// GetEnd returns the position after the last entry, which may be buffered.
func (s *Spool) GetEnd() Position {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.segments) == 0 {
		return Position{}
	}
	return Position{s.getLast().number, s.getLast().size + s.partBytes + int64(len(s.buffer))}
}

// Reset replaces every entry by state.
func (s *Spool) Reset(state State) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.buffer, s.partBytes, s.hasOpenParts = nil, 0, false
	for len(s.segments) > 0 {
		if err := s.removeFirst(); err != nil {
			return err
		}
	}
	s.state, s.flushedState, s.isPublished = state, state, true
	return s.addSegment()
}

func (s *Spool) removeFirst() error {
	if err := s.files.Remove(s.getPath(s.segments[0].number)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.addUsedBytes(-s.segments[0].size)
	s.segments = s.segments[1:]
	return nil
}

// describeNextSegment returns the segment that would follow the last one, and its content.
func (s *Spool) describeNextSegment() (*segment, []byte) {
	state := s.flushedState
	content := appendEntry(chain.AppendChecksum(segmentFormat.EncodeHeader()), Entry{Header: Header{Base: state.Base, State: state}})
	next := &segment{number: 1, size: int64(len(content))}
	next.setLastState(state)
	if len(s.segments) > 0 {
		next.number = s.getLast().number + 1
	}
	return next, content
}

func (s *Spool) addSegment() error {
	added, content := s.describeNextSegment()
	if err := vfs.WriteFile(s.files, s.getPath(added.number), content); err != nil {
		return err
	}
	s.segments, s.isDirectorySynced = append(s.segments, added), false
	s.addUsedBytes(added.size)
	return nil
}

// emptyOnlySegment turns the only segment, which is published, into the next one. It needs no free space, or spools
// that have filled their disk could never release it. A crash between its steps costs a resync.
func (s *Spool) emptyOnlySegment() error {
	former := s.getLast()
	next, content := s.describeNextSegment()
	if err := s.useFile(former.number, os.O_WRONLY, func(file vfs.File) error {
		_, err := file.WriteAt(content, 0)
		return err
	}); err != nil {
		return err
	}
	if err := s.files.Rename(s.getPath(former.number), s.getPath(next.number)); err != nil {
		return err
	}
	s.segments, s.isDirectorySynced = []*segment{next}, false
	s.addUsedBytes(next.size - former.size)
	return s.truncateLast()
}

// Append copies entry to a buffer. The writer calls Flush before the first Part of a transaction.
// It returns the size of the buffer.
func (s *Spool) Append(entry Entry) (bufferedBytes int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hasOpenParts = entry.Kind == Part; !s.hasOpenParts {
		s.state = entry.State
	}
	s.isPublished = s.isPublished && entry.Kind == StateOnly
	s.buffer = appendEntry(s.buffer, entry)
	return len(s.buffer)
}

// DiscardParts removes the Part entries that have no Commit.
func (s *Spool) DiscardParts() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.hasOpenParts {
		return nil
	}
	s.buffer, s.partBytes, s.hasOpenParts = nil, 0, false
	return s.truncateLast()
}

// Flush writes the buffer, and reports whether the reader has new entries. After an error it may be repeated.
func (s *Spool) Flush() (hasAdded bool, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.buffer) == 0 {
		return false, nil
	}
	last := s.getLast()
	err := s.useFile(last.number, os.O_WRONLY, func(file vfs.File) error {
		_, err := file.WriteAt(s.buffer, last.size+s.partBytes)
		return err
	})
	if s.hasFailedFlush = err != nil; s.hasFailedFlush {
		return false, err
	}
	if s.partBytes, s.buffer = s.partBytes+int64(len(s.buffer)), s.buffer[:0]; s.hasOpenParts {
		return false, nil
	}
	s.addUsedBytes(s.partBytes)
	last.size, last.isSynced, s.partBytes = last.size+s.partBytes, false, 0
	last.setLastState(s.state)
	if s.flushedState = s.state; last.size < segmentBytes {
		return true, nil
	}
	return true, s.addSegment()
}

// ReleaseBuffer frees the memory that an idle spool does not need.
func (s *Spool) ReleaseBuffer() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.buffer) == 0 {
		s.buffer = nil
	}
}

// Sync makes the flushed entries durable, unless they are published. Only the writer calls it.
func (s *Spool) Sync() error {
	s.mutex.Lock()
	var unsynced []*segment
	for _, candidate := range s.segments {
		if !candidate.isSynced {
			unsynced = append(unsynced, candidate)
		}
	}
	lastNumber, isDirectorySynced, isPublished := s.getLast().number, s.isDirectorySynced, s.isPublished
	s.mutex.Unlock()
	if isPublished {
		return nil
	}
	for _, next := range unsynced {
		// The reader removes a segment that is published.
		if err := s.useFile(next.number, os.O_WRONLY, vfs.File.SyncData); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if !isDirectorySynced {
		if err := s.files.Sync(s.directory); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, synced := range unsynced {
		synced.isSynced = true
	}
	s.isDirectorySynced = lastNumber == s.getLast().number
	return nil
}

// IsPublished reports whether Release has covered every entry.
func (s *Spool) IsPublished() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isPublished || len(s.segments) == 0
}

// CountBytesAfter returns the size of the entries after position, the buffered ones included.
func (s *Spool) CountBytesAfter(position Position) (byteCount int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, counted := range s.segments {
		if counted.number == position.Segment {
			byteCount += counted.size - position.Offset
		} else if counted.number > position.Segment {
			byteCount += counted.size
		}
	}
	return byteCount + int64(len(s.buffer)) + s.partBytes
}

// FindSegment returns the start of the first segment that may have an entry whose Base has txid.
func (s *Spool) FindSegment(txid chain.Txid) Position {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, candidate := range s.segments {
		if candidate.lastTxid >= txid {
			return Position{Segment: candidate.number}
		}
	}
	if len(s.segments) == 0 {
		return Position{}
	}
	return Position{Segment: s.getLast().number}
}

// Read returns some of the flushed entries after position, or none at the end.
func (s *Spool) Read(position Position) ([]Entry, error) {
	s.mutex.Lock()
	var size int64
	for _, candidate := range s.segments {
		if candidate.number > position.Segment {
			position = Position{Segment: candidate.number}
		}
		if candidate.number == position.Segment && position.Offset < candidate.size {
			size = candidate.size
			break
		}
	}
	s.mutex.Unlock()
	if size == 0 {
		return nil, nil
	}
	return s.readEntries(position, size)
}

// readEntries returns at least one entry of a segment of size bytes.
func (s *Spool) readEntries(position Position, size int64) (entries []Entry, _ error) {
	data := make([]byte, min(size-position.Offset, readBytes))
	err := s.useFile(position.Segment, os.O_RDONLY, func(file vfs.File) error {
		_, err := file.ReadAt(data, position.Offset)
		return err
	})
	if errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if err != nil {
		return nil, err
	}
	if position.Offset == 0 {
		if _, err := segmentFormat.DecodeEnvelope(data[:min(len(data), segmentHeaderSize)]); errors.Is(err, chain.ErrUnsupportedVersion) {
			return nil, fmt.Errorf("%s: %w", s.getPath(position.Segment), err)
		} else if err != nil {
			return nil, fmt.Errorf("%w: %s: %w", ErrDamaged, s.getPath(position.Segment), err)
		}
		data, position.Offset = data[segmentHeaderSize:], segmentHeaderSize
	}
	for entry, entrySize := decodeEntry(data); entrySize > 0; entry, entrySize = decodeEntry(data) {
		data, position.Offset = data[entrySize:], position.Offset+int64(entrySize)
		entry.End = position
		entries = append(entries, entry)
	}
	if len(entries) == 0 {
		return nil, fmt.Errorf("%w: %s has no valid entry at offset %d", ErrDamaged, s.getPath(position.Segment), position.Offset)
	}
	return entries, nil
}

// Release removes the segments that are delivered through position, and published through txid.
// The pages of a resync stay until its commit is published too, while there is room: a change of owner loses them.
// Only the reader calls it. It returns position, or an equivalent one.
func (s *Spool) Release(position Position, txid chain.Txid) (Position, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isCovered := func(candidate *segment) bool {
		return candidate.lastTxid <= txid && !position.IsBefore(Position{candidate.number, candidate.size})
	}
	releasedCount, coveredCount := 0, 0
	for ; coveredCount < len(s.segments) && isCovered(s.segments[coveredCount]); coveredCount++ {
		if !s.segments[coveredCount].endsInResync {
			releasedCount = coveredCount + 1
		}
	}
	if releasedCount < coveredCount && (s.hasFailedFlush || !s.mayRetainStagedPages()) {
		releasedCount = coveredCount
	}
	isLastReleased := releasedCount == len(s.segments)
	for range min(releasedCount, len(s.segments)-1) {
		if err := s.removeFirst(); err != nil {
			return position, err
		}
	}
	if !isCovered(s.getLast()) || s.hasOpenParts || s.partBytes > 0 || len(s.buffer) > 0 && !s.hasFailedFlush {
		return position, nil
	}
	if s.isPublished = len(s.buffer) == 0; !isLastReleased || s.getLast().size <= idleSegmentBytes {
		return position, nil
	}
	err := s.addSegment()
	if err == nil {
		err = s.removeFirst()
	} else {
		err = s.emptyOnlySegment()
	}
	return Position{s.getLast().number, s.getLast().size}, err
}
