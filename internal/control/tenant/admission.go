package tenant

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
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
)

// spaceSample is one measurement of log and disk space.
type spaceSample struct {
	nodelog.Usage
	time              time.Time
	logEnd            uint64
	logBytesPerSecond float64
	diskFreeBytes     int64
}

// admission applies backpressure to write transactions.
type admission struct {
	files  vfs.FS
	config *config.Config
	log    interface {
		End() uint64
		MeasureUsage(tenantCap int64) nodelog.Usage
	}
	latest                       atomic.Pointer[spaceSample]
	throttledCount, refusedCount atomic.Uint64
}

func (a *admission) measureSpace() *spaceSample {
	sample := &spaceSample{time: time.Now(), logEnd: a.log.End()}
	// One transaction may exceed the limit. The cap keeps that from refusing the other tenants.
	sample.Usage = a.log.MeasureUsage(int64(refuseHeavyThreshold * float64(a.config.MaxLogBytes)))
	var err error
	if sample.diskFreeBytes, err = a.files.ReadFreeBytes(a.config.DataDir); err != nil {
		slog.Error("free disk space is unknown, so writes are refused", "error", err)
	}
	if previous := a.latest.Load(); previous != nil {
		decay := max(0, 1-sample.time.Sub(previous.time).Seconds()/rateWindow.Seconds())
		sample.logBytesPerSecond = previous.logBytesPerSecond*decay + float64(sample.logEnd-previous.logEnd)/rateWindow.Seconds()
	}
	a.latest.Store(sample)
	return sample
}

func (a *admission) computeUtilization(sample *spaceSample) float64 {
	logBytes := sample.CappedBytes
	if sample.CappedBytes == sample.Bytes {
		logBytes += min(int64(a.log.End()-sample.logEnd),
			max(0, int64(refuseHeavyThreshold*float64(a.config.MaxLogBytes))-logBytes))
	}
	utilization := float64(logBytes+1) / float64(a.config.MaxLogBytes)
	if reserve := a.config.MinFreeDiskBytes; reserve > 0 {
		// Throttling starts at twice the reserve.
		utilization = max(utilization, 1-(1-throttleThreshold)*float64(sample.diskFreeBytes-reserve)/float64(reserve))
	}
	return utilization
}

// admitWrite delays or refuses a write of a tenant that holds tenantBytes of the log.
// A tenant is heavy if it holds at least the mean.
func (a *admission) admitWrite(ctx context.Context, tenantBytes int64) error {
	sample := a.latest.Load()
	utilization := a.computeUtilization(sample)
	heavy := tenantBytes > 0 && tenantBytes*int64(sample.TenantCount) >= sample.Bytes
	switch {
	case utilization >= 1 || heavy && utilization >= refuseHeavyThreshold:
		a.refusedCount.Add(1)
		return failure.Errorf(failure.BacklogFull,
			"the write is refused until space is freed: the node log holds %d bytes (this tenant %d, max_log_bytes %d) "+
				"and the disk has %d bytes free (min_free_disk_bytes %d)",
			sample.Bytes, tenantBytes, a.config.MaxLogBytes, sample.diskFreeBytes, a.config.MinFreeDiskBytes)
	case heavy && utilization >= throttleThreshold:
		a.throttledCount.Add(1)
		fraction := (utilization - throttleThreshold) / (refuseHeavyThreshold - throttleThreshold)
		contextutil.Sleep(ctx, time.Duration(float64(maxThrottleDelay)*fraction))
	}
	return nil
}

// isDiskSpaceLow reports whether free space alone gives a utilization of at least reduceThreshold.
func (a *admission) isDiskSpaceLow() bool {
	return a.latest.Load().diskFreeBytes <= 3*a.config.MinFreeDiskBytes
}

// checkDiskSpace refuses to store a database of sizeBytes that would use the disk's reserve.
func (a *admission) checkDiskSpace(sizeBytes int64) error {
	if free := a.latest.Load().diskFreeBytes; free-sizeBytes < a.config.MinFreeDiskBytes {
		return failure.Errorf(failure.BacklogFull,
			"node %s cannot store %d more bytes: its disk has %d bytes free (min_free_disk_bytes %d)",
			a.config.NodeID, sizeBytes, free, a.config.MinFreeDiskBytes)
	}
	return nil
}
