// Package streamtest provides an in-memory stream.Log for tests. It works in
// testing/synctest bubbles.
package streamtest

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/log/nodelog"
)

// CopyNode is the one node in Log.CopyOffsets.
const CopyNode = "owner"

type frame struct {
	offset  uint64
	payload []byte
}

// Log is the log of one epoch. Entries are durable at once unless SetSyncPaused says otherwise.
type Log struct {
	// ReadByteCount is the size of all entries that ReadEntries has yielded.
	ReadByteCount atomic.Uint64

	mutex                              sync.Mutex
	frames                             []frame
	end, durableOffset, releasedOffset uint64
	lastTime                           chain.Time
	clockOffset                        time.Duration
	copyNodes                          []string
	isSyncPaused                       bool
	synced                             contextutil.Broadcast
}

// NewLog returns an empty Log whose commit times exceed closedTime.
func NewLog(closedTime chain.Time) *Log {
	return &Log{lastTime: closedTime, copyNodes: []string{CopyNode}}
}

// Attach appends an attach entry.
func (l *Log) Attach(tenant chain.TenantID, ownershipEpoch uint64, head chain.Position) {
	l.AppendEntry(nodelog.Entry{Kind: nodelog.KindAttach, Tenant: tenant, OwnershipEpoch: ownershipEpoch, Head: head})
}

// Detach appends a detach entry and returns its closed time.
func (l *Log) Detach(tenant chain.TenantID, ownershipEpoch uint64, head chain.Position) chain.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	closedTime := l.advanceTime(0)
	l.appendEntry(&nodelog.Entry{Kind: nodelog.KindDetach, Tenant: tenant, OwnershipEpoch: ownershipEpoch, Head: head, ClosedTime: closedTime})
	return closedTime
}

// Append appends one part of a transaction. It assigns and returns the commit time of a final part.
func (l *Log) Append(tenant chain.TenantID, record chain.Record) chain.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if record.Final {
		record.Time = l.advanceTime(1)
	}
	l.appendEntry(&nodelog.Entry{Kind: nodelog.KindRecord, Tenant: tenant, Record: record})
	return record.Time
}

// AppendEntry appends entry with the times that it has.
func (l *Log) AppendEntry(entry nodelog.Entry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastTime = max(l.lastTime, entry.Head.Time, entry.Record.Time)
	l.appendEntry(&entry)
}

func (l *Log) advanceTime(minStep chain.Time) chain.Time {
	l.lastTime = max(l.lastTime+minStep, chain.Now().Add(l.clockOffset))
	return l.lastTime
}

func (l *Log) appendEntry(entry *nodelog.Entry) {
	payload := nodelog.AppendEntry(nil, entry)
	l.frames = append(l.frames, frame{offset: l.end, payload: payload})
	l.end += uint64(len(payload))
	l.syncEntries()
}

func (l *Log) syncEntries() {
	if !l.isSyncPaused {
		l.durableOffset = l.end
		l.synced.NotifyAll()
	}
}

// SetSyncPaused stops or resumes the advance of DurableOffset.
func (l *Log) SetSyncPaused(isPaused bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isSyncPaused = isPaused
	l.syncEntries()
}

// SetClockOffset steps the log's wall clock to offset from the real one.
func (l *Log) SetClockOffset(offset time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.clockOffset = offset
}

// CloseTime implements stream.Log.
func (l *Log) CloseTime() (closed chain.Time, end uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.advanceTime(0), l.end
}

// End implements stream.Log.
func (l *Log) End() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.end
}

// DurableOffset implements stream.Log.
func (l *Log) DurableOffset() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.durableOffset
}

// WaitDurable implements stream.Log.
func (l *Log) WaitDurable(ctx context.Context, offset uint64) error {
	for {
		l.mutex.Lock()
		durableOffset, synced := l.durableOffset, l.synced.GetChannel()
		l.mutex.Unlock()
		if durableOffset >= offset {
			return nil
		}
		select {
		case <-synced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// ReadEntries implements stream.Log. Like a real log, it reuses each entry's memory.
func (l *Log) ReadEntries(from, to uint64) nodelog.Entries {
	return func(yield func(nodelog.Entry, error) bool) {
		l.mutex.Lock()
		frames, releasedOffset := l.frames[l.findFrame(from):l.findFrame(max(from, to))], l.releasedOffset
		l.mutex.Unlock()
		if from < releasedOffset {
			yield(nodelog.Entry{}, fmt.Errorf("offset %d is below the released offset %d", from, releasedOffset))
			return
		}
		var entry nodelog.Entry
		var buffer []byte
		for _, current := range frames {
			buffer = append(buffer[:0], current.payload...)
			err := nodelog.DecodeEntry(buffer, &entry)
			entry.Offset, entry.End = current.offset, current.offset+uint64(len(buffer))
			l.ReadByteCount.Add(entry.End - entry.Offset)
			if !yield(entry, err) || err != nil {
				return
			}
		}
	}
}

func (l *Log) findFrame(offset uint64) int {
	index, _ := slices.BinarySearchFunc(l.frames, offset, func(candidate frame, offset uint64) int {
		return cmp.Compare(candidate.offset, offset)
	})
	return index
}

// CopyOffsets implements stream.Log.
func (l *Log) CopyOffsets() map[string]uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	offsets := map[string]uint64{}
	for _, node := range l.copyNodes {
		offsets[node] = l.durableOffset
	}
	return offsets
}

// SetCopyNodes replaces CopyNode in CopyOffsets with nodes.
func (l *Log) SetCopyNodes(nodes ...string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.copyNodes = nodes
}

// ReleaseReplicas implements stream.Log. It discards the entries below offset.
func (l *Log) ReleaseReplicas(offset uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.releasedOffset = max(l.releasedOffset, offset)
	l.frames = l.frames[l.findFrame(offset):]
}

// ReleasedOffset returns the highest offset passed to ReleaseReplicas.
func (l *Log) ReleasedOffset() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.releasedOffset
}

// RetainReplicas implements stream.Log.
func (l *Log) RetainReplicas(uint64) {}
