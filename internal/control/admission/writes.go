// Package admission decides whether, and when, a tenant may use a resource that the tenants of a node share:
// log and disk space, open databases, hydration memory, and reads of history from the store.
package admission

import (
	"context"
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/log/nodelog"
)

// The utilization is the used fraction of the scarcer of log space and disk space.
// Every writer is refused at 1.
const (
	reduceThreshold      = 0.5  // compaction and checkpoints start early
	throttleThreshold    = 0.75 // heavy writers are delayed
	refuseHeavyThreshold = 0.9  // heavy writers are refused

	maxThrottleDelay = 100 * time.Millisecond
	rateWindow       = 5 * time.Second
	// reduceInterval spaces early compactions while the log stays large without growing.
	reduceInterval = 5 * time.Second

	// For disk space, a tenant is heavy only if its log holds 1/heavyLogDivisor of min_free_disk_bytes.
	heavyLogDivisor = 32
	// A refused tenant's deletions may log 1/deletionLogDivisor of max_log_bytes or of min_free_disk_bytes.
	deletionLogDivisor = 4
)

// spaceSample is one measurement of log and disk space.
type spaceSample struct {
	nodelog.Usage
	time              time.Time
	logEnd            uint64
	logBytesPerSecond float64
	diskFreeBytes     int64
	disk              resource.Usage
	// lastRefusal is when disk.RefusedCount last increased.
	lastRefusal time.Time
}

// Log is the node log, as far as Writes measures it.
type Log interface {
	End() uint64
	MeasureUsage(tenantCap int64) nodelog.Usage
}

// Writes applies backpressure to write transactions.
type Writes struct {
	files  vfs.FS
	disk   *resource.Pool
	config *config.Config
	log    Log

	latest                       atomic.Pointer[spaceSample]
	throttledCount, refusedCount atomic.Uint64
	largeCommits                 largeCommits
	// lastReduction is the sample for which ShouldReduceLog last returned true.
	lastReduction spaceSample
}

// NewWrites returns a Writes that has measured the space once.
func NewWrites(settings *config.Config, files vfs.FS, disk *resource.Pool, log Log) *Writes {
	writes := &Writes{files: files, disk: disk, config: settings, log: log}
	writes.MeasureSpace()
	return writes
}

// Stats holds the last measurement of a Writes, and its counters.
type Stats struct {
	// IsFull is true while writers are throttled for lack of log or disk space.
	IsFull                       bool
	LogBytes, DiskFreeBytes      int64
	LogBytesPerSecond            float64
	ThrottledCount, RefusedCount uint64
}

// GetStats returns the current gauges and counters.
func (w *Writes) GetStats() Stats {
	sample := w.latest.Load()
	return Stats{
		IsFull:   w.computeUtilization(sample) >= throttleThreshold,
		LogBytes: sample.Bytes, DiskFreeBytes: sample.diskFreeBytes, LogBytesPerSecond: sample.logBytesPerSecond,
		ThrottledCount: w.throttledCount.Load(), RefusedCount: w.refusedCount.Load(),
	}
}

// ShouldReduceLog reports whether compaction must start early. It assumes that the caller, of which there is one, does so.
func (w *Writes) ShouldReduceLog() bool {
	sample, maxLogBytes := w.latest.Load(), w.config.MaxLogBytes
	isLogLarge := (w.computeUtilization(sample) >= reduceThreshold || w.IsDiskSpaceLow()) &&
		sample.Bytes > min(maxLogBytes, sample.diskFreeBytes, max(0, sample.disk.Capacity-sample.disk.Reserved))/10
	isDue := int64(sample.logEnd-w.lastReduction.logEnd) > maxLogBytes/10 ||
		sample.time.Sub(w.lastReduction.time) > reduceInterval
	if isLogLarge && isDue {
		w.lastReduction = *sample
	}
	return isLogLarge && isDue
}

// getTenantCap returns the most that one tenant's log counts towards the utilization.
func (w *Writes) getTenantCap() int64 {
	return int64(refuseHeavyThreshold * float64(w.config.MaxLogBytes))
}

// MeasureSpace takes the sample on which the decisions until its next call rest.
func (w *Writes) MeasureSpace() {
	sample := &spaceSample{time: time.Now(), logEnd: w.log.End(), disk: w.disk.GetUsage()}
	// One transaction may exceed the limit. The cap keeps that from refusing the other tenants.
	sample.Usage = w.log.MeasureUsage(w.getTenantCap())
	var err error
	if sample.diskFreeBytes, err = w.files.ReadFreeBytes(w.config.DataDir); err != nil {
		slog.Error("free disk space is unknown, so writes are refused", "error", err)
	}
	if previous := w.latest.Load(); previous != nil {
		if sample.lastRefusal = previous.lastRefusal; sample.disk.RefusedCount > previous.disk.RefusedCount {
			sample.lastRefusal = sample.time
		}
		decay := max(0, 1-sample.time.Sub(previous.time).Seconds()/rateWindow.Seconds())
		sample.logBytesPerSecond = previous.logBytesPerSecond*decay + float64(sample.logEnd-previous.logEnd)/rateWindow.Seconds()
	}
	w.latest.Store(sample)
}

func (w *Writes) computeUtilization(sample *spaceSample) float64 {
	return max(w.computeLogUtilization(sample), w.computeDiskUtilization(sample))
}

func (w *Writes) computeLogUtilization(sample *spaceSample) float64 {
	logBytes := sample.CappedBytes
	if sample.CappedBytes == sample.Bytes {
		logBytes += min(int64(w.log.End()-sample.logEnd), max(0, w.getTenantCap()-logBytes))
	}
	return float64(logBytes+1) / float64(w.config.MaxLogBytes)
}

func (w *Writes) computeDiskUtilization(sample *spaceSample) float64 {
	reserve := w.config.MinFreeDiskBytes
	if reserve == 0 {
		return 0
	}
	// Throttling starts at twice the reserve.
	return 1 - (1-throttleThreshold)*float64(sample.diskFreeBytes-reserve)/float64(reserve)
}

// AdmitDeletion admits a deletion up to getLogCeiling, until the tenant's log reaches logLimit. The first
// deletion after an admitted write sets that limit: a trigger could otherwise log without bound.
func (w *Writes) AdmitDeletion(ctx context.Context, tenantBytes int64, logLimit *atomic.Int64) error {
	sample := w.latest.Load()
	if w.computeUtilization(sample) < refuseHeavyThreshold && !sample.AreReplicasFull {
		logLimit.Store(0)
		return w.AdmitWrite(ctx, tenantBytes)
	}
	spaceBytes := w.config.MaxLogBytes
	if w.computeDiskUtilization(sample) >= refuseHeavyThreshold {
		spaceBytes = min(spaceBytes, w.config.MinFreeDiskBytes)
	}
	if logLimit.CompareAndSwap(0, tenantBytes+spaceBytes/deletionLogDivisor) || tenantBytes < logLimit.Load() {
		return w.CheckLogCeiling()
	}
	return w.AdmitWrite(ctx, tenantBytes)
}

// AdmitWrite delays or refuses a write of a tenant that holds tenantBytes of the log.
// A tenant is heavy if it holds at least the mean.
func (w *Writes) AdmitWrite(ctx context.Context, tenantBytes int64) error {
	sample := w.latest.Load()
	utilization, diskUtilization := w.computeLogUtilization(sample), w.computeDiskUtilization(sample)
	// If databases fill the disk, the largest log may be that of a quiet tenant.
	hasLargeLog := tenantBytes >= w.config.MinFreeDiskBytes/heavyLogDivisor
	if diskUtilization >= 1 || hasLargeLog {
		utilization = max(utilization, diskUtilization)
	}
	heavy := tenantBytes > 0 && tenantBytes*int64(sample.TenantCount) >= sample.Bytes
	switch {
	case utilization >= 1 || heavy && utilization >= refuseHeavyThreshold:
		w.refusedCount.Add(1)
		return failure.Errorf(failure.BacklogFull,
			"the write is refused until space is freed: the node log holds %d bytes (this tenant %d, max_log_bytes %d) "+
				"and the disk has %d bytes free (min_free_disk_bytes %d)",
			sample.Bytes, tenantBytes, w.config.MaxLogBytes, sample.diskFreeBytes, w.config.MinFreeDiskBytes)
	case heavy && hasLargeLog && sample.AreReplicasFull:
		w.refusedCount.Add(1)
		return failure.Errorf(failure.BacklogFull,
			"the write is refused until a log replica has disk space: the node log holds %d bytes (this tenant %d)", sample.Bytes, tenantBytes)
	case heavy && utilization >= throttleThreshold:
		w.throttledCount.Add(1)
		fraction := (utilization - throttleThreshold) / (refuseHeavyThreshold - throttleThreshold)
		contextutil.Sleep(ctx, time.Duration(float64(maxThrottleDelay)*fraction))
	}
	return nil
}

// IsDiskSpaceLow reports whether free space alone gives a utilization of at least
// reduceThreshold, three quarters of the disk are reserved, or a reservation was refused lately.
func (w *Writes) IsDiskSpaceLow() bool {
	return w.NeedsDiskSpace(func() int64 { return math.MaxInt64 })
}

// NeedsDiskSpace is IsDiskSpaceLow, but ignores the refusals that lacked more than the bytes that the caller can free.
func (w *Writes) NeedsDiskSpace(measureFreeableBytes func() int64) bool {
	sample := w.latest.Load()
	return sample.diskFreeBytes <= 3*w.config.MinFreeDiskBytes || sample.disk.Reserved > sample.disk.Capacity/4*3 ||
		(sample.time.Sub(sample.lastRefusal) < resource.RefusalWindow && w.disk.GetMinShortfall() <= measureFreeableBytes())
}
