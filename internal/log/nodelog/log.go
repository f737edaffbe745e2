package nodelog

import (
	"context"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/log/logfile"
	"bilberry.dev/bilberry/internal/store/timerecord"
)

// Leader is the replicated log of the current stream epoch.
type Leader interface {
	File() *logfile.Log
	Append(payload []byte) (offset, end uint64, err error)
	AppendCommit(payload []byte, commitTime chain.Time) (offset, end uint64, err error)
	DurableOffset() uint64
	WaitDurable(ctx context.Context, offset uint64) error
	CopyOffsets() map[string]uint64
	ReleaseReplicas(offset uint64)
	RetainReplicas(offset uint64)
	AreReplicasFull() bool
}

// TimeObserver learns how a Log's commit times relate to its clock.
// Its methods must not call the Log or block.
type TimeObserver interface {
	ObserveCommit(tenant chain.TenantID, commitTime, now chain.Time)
	ObserveAttach(tenant chain.TenantID, headTime, now chain.Time)
	BoundError() clock.ErrorBound
	ListUnstoredOf(tenant chain.TenantID) (ranges []clock.UncertainRange, isComplete bool)
	ReadMoment() timerecord.Moment
	ListUnchecked(tenant chain.TenantID, detachedAt time.Time, headTime, uncheckedAfter chain.Time) []timerecord.UncheckedCommits
	InheritUnchecked(tenant chain.TenantID, unchecked []timerecord.UncheckedCommits, received timerecord.Moment)
}

// Log is the current epoch's log together with what earlier epochs retained.
type Log struct {
	Leader
	// TimeObserver may be set before the first Attach.
	TimeObserver TimeObserver

	disk      vfs.FS
	directory string
	clock     clock.Clock
	// shippedOffset is the offset below which the stream index covers every entry.
	shippedOffset atomic.Uint64

	// filesMutex keeps files from being removed between the lookup and the read of an extent.
	filesMutex sync.RWMutex
	// reclaimLock guards earlier and relocationCount after Open.
	reclaimLock     contextutil.Mutex
	earlier         []earlierLog
	relocationCount int

	mutex      sync.Mutex
	closedTime chain.Time
	tenants    map[chain.TenantID]*TenantLog
	buffer     []byte
	// loggedLag is the TimeError.Behind of the last entry that states one, and loggedLagEnd the end of that entry.
	loggedLag    time.Duration
	loggedLagEnd uint64
}

// earlierLog is a log that is no longer appended to.
type earlierLog struct {
	directory string
	file      *logfile.Log
	// unattached lists what this epoch relocated into file for tenants that were not attached.
	unattached []txidRange
}

// Open indexes the logs of earlier epochs, which are the siblings of
// directory, and continues in leader's log, which is stored in directory.
// Every later commit time exceeds closedTime.
func Open(disk vfs.FS, directory string, leader Leader, closedTime chain.Time, wallClock clock.Clock) (*Log, error) {
	log := &Log{
		Leader:     leader,
		disk:       disk,
		directory:  filepath.Clean(directory),
		clock:      wallClock,
		closedTime: closedTime,
		tenants:    map[chain.TenantID]*TenantLog{},
	}
	return log, log.scanEarlierLogs()
}

// OpenTenant returns the part of the log that belongs to tenant.
func (l *Log) OpenTenant(tenant chain.TenantID) *TenantLog {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.tenants[tenant] == nil {
		l.tenants[tenant] = &TenantLog{log: l, id: tenant}
	}
	return l.tenants[tenant]
}

// MeasureTenant returns TenantLog.Size, or zero for a tenant that is not open.
func (l *Log) MeasureTenant(tenant chain.TenantID) int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if found := l.tenants[tenant]; found != nil {
		return found.Size()
	}
	return 0
}

// RemoveTenant releases all records of tenant.
func (l *Log) RemoveTenant(tenant chain.TenantID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if removed := l.tenants[tenant]; removed != nil {
		// A caller may still have it, and would take the reclaimed files for damage.
		removed.extents = nil
		removed.size.Store(0)
	}
	delete(l.tenants, tenant)
}

// ListTenants returns the tenants that have records or have been opened.
func (l *Log) ListTenants() []chain.TenantID {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Collect(maps.Keys(l.tenants))
}

// CloseTime advances the closed time to the present. Every commit at or before
// closed lies below the offset end.
func (l *Log) CloseTime() (closed chain.Time, end uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.closedTime = max(l.closedTime, l.clock.Now())
	return l.closedTime, l.End()
}

// GetTime returns the clock's time, or the closed time if the clock has been ahead of that.
func (l *Log) GetTime() chain.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return max(l.closedTime, l.clock.Now())
}

// End returns the offset after the last entry of the current epoch.
func (l *Log) End() uint64 { return l.File().End() }

// ReadEntries yields the current epoch's entries between the offsets from and to.
func (l *Log) ReadEntries(from, to uint64) Entries {
	return ReadEntries(l.File().ReadFrames, from, to)
}

// ReleaseReplicas records that the stream index covers every entry below offset.
func (l *Log) ReleaseReplicas(offset uint64) {
	l.Leader.ReleaseReplicas(offset)
	l.shippedOffset.Store(offset)
}

func (l *Log) appendLocked(entry *Entry) (offset, end uint64, err error) {
	l.buffer = AppendEntry(l.buffer[:0], entry)
	switch {
	case entry.IsCaptured:
		offset, end, err = l.AppendCommit(l.buffer, l.clock.Now()) // The replicas check this node's clock by that time.
	case entry.Record.Final:
		offset, end, err = l.AppendCommit(l.buffer, entry.Record.Time)
	default:
		offset, end, err = l.Append(l.buffer)
	}
	if err == nil && (entry.Record.Final || entry.Kind == KindTimeError) {
		l.loggedLag, l.loggedLagEnd = entry.TimeError.Behind, end
	}
	return offset, end, err
}

// Usage describes the records that the log must still retain.
type Usage struct {
	// Bytes is the size of all retained records.
	Bytes int64
	// CappedBytes is Bytes with no tenant counted for more than the given cap.
	CappedBytes int64
	// TenantCount is the number of tenants that have retained records.
	TenantCount int
	// AreReplicasFull is set while the log should grow only by small transactions.
	AreReplicasFull bool
}

// MeasureUsage sums the retained records of all tenants.
func (l *Log) MeasureUsage(tenantCap int64) Usage {
	usage := Usage{AreReplicasFull: l.AreReplicasFull()}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, tenant := range l.tenants {
		if size := tenant.Size(); size > 0 {
			usage.Bytes += size
			usage.CappedBytes += min(size, tenantCap)
			usage.TenantCount++
		}
	}
	return usage
}
