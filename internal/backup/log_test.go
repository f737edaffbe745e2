package backup

import (
	"context"
	"sort"
	"sync"

	"bilberry.dev/bilberry/internal/chain"
	"bilberry.dev/bilberry/internal/nodelog"
	"bilberry.dev/bilberry/internal/parallel"
)

// memoryLog is a stream.Log whose entries are durable at once.
type memoryLog struct {
	mutex    sync.Mutex
	entries  []nodelog.Entry
	end      uint64
	lastTime chain.Time
	appended chan struct{}
}

// appendEntry returns the commit time that it gave to the entry's record.
func (l *memoryLog) appendEntry(entry nodelog.Entry) chain.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if entry.Record.Final {
		l.lastTime = max(l.lastTime+1, chain.Now())
		entry.Record.Time = l.lastTime
	}
	entry.Offset, entry.End = l.end, l.end+uint64(len(nodelog.AppendEntry(nil, &entry)))
	l.entries, l.end = append(l.entries, entry), entry.End
	close(l.appended)
	l.appended = make(chan struct{})
	return entry.Record.Time
}

func (l *memoryLog) CloseTime() (chain.Time, uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastTime = max(l.lastTime, chain.Now())
	return l.lastTime, l.end
}

func (l *memoryLog) End() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.end
}

func (l *memoryLog) WaitDurable(ctx context.Context, offset uint64) error {
	for {
		l.mutex.Lock()
		end, appended := l.end, l.appended
		l.mutex.Unlock()
		if end >= offset {
			return nil
		}
		select {
		case <-appended:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (l *memoryLog) ReadEntries(from, to uint64) nodelog.Entries {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	findIndex := func(offset uint64) int {
		return sort.Search(len(l.entries), func(index int) bool { return l.entries[index].Offset >= offset })
	}
	return parallel.FromSlice(l.entries[findIndex(from):findIndex(to)])
}

func (l *memoryLog) DurableOffset() uint64          { return l.End() }
func (l *memoryLog) CopyOffsets() map[string]uint64 { return map[string]uint64{} }
func (l *memoryLog) ReleaseReplicas(uint64)         {}
