package tenant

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

// admission applies backpressure to write transactions.
type admission struct {
	files  vfs.FS
	disk   *resource.Pool
	config *config.Config
	log    interface {
		End() uint64
		MeasureUsage(tenantCap int64) nodelog.Usage
	}
	latest                       atomic.Pointer[spaceSample]
	throttledCount, refusedCount atomic.Uint64
	largeCommits                 largeCommits
}

// getTenantCap returns the most that one tenant's log counts towards the utilization.
func (a *admission) getTenantCap() int64 {
	return int64(refuseHeavyThreshold * float64(a.config.MaxLogBytes))
}

func (a *admission) measureSpace() *spaceSample {
	sample := &spaceSample{time: time.Now(), logEnd: a.log.End(), disk: a.disk.GetUsage()}
	// One transaction may exceed the limit. The cap keeps that from refusing the other tenants.
	sample.Usage = a.log.MeasureUsage(a.getTenantCap())
	var err error
	if sample.diskFreeBytes, err = a.files.ReadFreeBytes(a.config.DataDir); err != nil {
		slog.Error("free disk space is unknown, so writes are refused", "error", err)
	}
	if previous := a.latest.Load(); previous != nil {
		if sample.lastRefusal = previous.lastRefusal; sample.disk.RefusedCount > previous.disk.RefusedCount {
			sample.lastRefusal = sample.time
		}
		decay := max(0, 1-sample.time.Sub(previous.time).Seconds()/rateWindow.Seconds())
		sample.logBytesPerSecond = previous.logBytesPerSecond*decay + float64(sample.logEnd-previous.logEnd)/rateWindow.Seconds()
	}
	a.latest.Store(sample)
	return sample
}

func (a *admission) computeUtilization(sample *spaceSample) float64 {
	return max(a.computeLogUtilization(sample), a.computeDiskUtilization(sample))
}

func (a *admission) computeLogUtilization(sample *spaceSample) float64 {
	logBytes := sample.CappedBytes
	if sample.CappedBytes == sample.Bytes {
		logBytes += min(int64(a.log.End()-sample.logEnd), max(0, a.getTenantCap()-logBytes))
	}
	return float64(logBytes+1) / float64(a.config.MaxLogBytes)
}

func (a *admission) computeDiskUtilization(sample *spaceSample) float64 {
	reserve := a.config.MinFreeDiskBytes
	if reserve == 0 {
		return 0
	}
	// Throttling starts at twice the reserve.
	return 1 - (1-throttleThreshold)*float64(sample.diskFreeBytes-reserve)/float64(reserve)
}

// admitDeletion admits a deletion whatever the utilization, until the tenant's log reaches logLimit. The first
// deletion after an admitted write sets that limit: a trigger could otherwise log without bound.
func (a *admission) admitDeletion(ctx context.Context, tenantBytes int64, logLimit *atomic.Int64) error {
	sample := a.latest.Load()
	if a.computeUtilization(sample) < refuseHeavyThreshold && !sample.AreReplicasFull {
		logLimit.Store(0)
		return a.admitWrite(ctx, tenantBytes)
	}
	spaceBytes := a.config.MaxLogBytes
	if a.computeDiskUtilization(sample) >= refuseHeavyThreshold {
		spaceBytes = min(spaceBytes, a.config.MinFreeDiskBytes)
	}
	if logLimit.CompareAndSwap(0, tenantBytes+spaceBytes/deletionLogDivisor) || tenantBytes < logLimit.Load() {
		return nil
	}
	return a.admitWrite(ctx, tenantBytes)
}

// admitWrite delays or refuses a write of a tenant that holds tenantBytes of the log.
// A tenant is heavy if it holds at least the mean.
func (a *admission) admitWrite(ctx context.Context, tenantBytes int64) error {
	sample := a.latest.Load()
	utilization, diskUtilization := a.computeLogUtilization(sample), a.computeDiskUtilization(sample)
	// If databases fill the disk, the largest log may be that of a quiet tenant.
	hasLargeLog := tenantBytes >= a.config.MinFreeDiskBytes/heavyLogDivisor
	if diskUtilization >= 1 || hasLargeLog {
		utilization = max(utilization, diskUtilization)
	}
	heavy := tenantBytes > 0 && tenantBytes*int64(sample.TenantCount) >= sample.Bytes
	switch {
	case utilization >= 1 || heavy && utilization >= refuseHeavyThreshold:
		a.refusedCount.Add(1)
		return failure.Errorf(failure.BacklogFull,
			"the write is refused until space is freed: the node log holds %d bytes (this tenant %d, max_log_bytes %d) "+
				"and the disk has %d bytes free (min_free_disk_bytes %d)",
			sample.Bytes, tenantBytes, a.config.MaxLogBytes, sample.diskFreeBytes, a.config.MinFreeDiskBytes)
	case heavy && hasLargeLog && sample.AreReplicasFull:
		a.refusedCount.Add(1)
		return failure.Errorf(failure.BacklogFull,
			"the write is refused until a log replica has disk space: the node log holds %d bytes (this tenant %d)", sample.Bytes, tenantBytes)
	case heavy && utilization >= throttleThreshold:
		a.throttledCount.Add(1)
		fraction := (utilization - throttleThreshold) / (refuseHeavyThreshold - throttleThreshold)
		contextutil.Sleep(ctx, time.Duration(float64(maxThrottleDelay)*fraction))
	}
	return nil
}

// isDiskSpaceLow reports whether free space alone gives a utilization of at least
// reduceThreshold, three quarters of the disk are reserved, or a reservation was refused lately.
func (a *admission) isDiskSpaceLow() bool {
	return a.needsDiskSpace(func() int64 { return math.MaxInt64 })
}

// needsDiskSpace is isDiskSpaceLow, but ignores the refusals that lacked more than the bytes that the caller can free.
func (a *admission) needsDiskSpace(measureFreeableBytes func() int64) bool {
	sample := a.latest.Load()
	return sample.diskFreeBytes <= 3*a.config.MinFreeDiskBytes || sample.disk.Reserved > sample.disk.Capacity/4*3 ||
		(sample.time.Sub(sample.lastRefusal) < resource.RefusalWindow && a.disk.GetMinShortfall() <= measureFreeableBytes())
}
