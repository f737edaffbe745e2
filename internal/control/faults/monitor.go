// Package faults finds the faults of a node's own machine.
//
// A node that answers but cannot serve loses its tenants within a bounded time. It finds such a fault itself, since
// to its peers it looks like a busy node. It then stops its leader, and abandons its stream or has its replicas do so.
// It does that only while other nodes can take over: they cannot in a store outage, or if they have the same fault.
package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/task"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/control/tenant"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/logfile"
	"bilberry.dev/bilberry/internal/log/replication"
)

const (
	faultCheckInterval = time.Second
	// A disk that completes no fsync gets no new tenants after suspectStallChecks, and has failed after failedStallChecks.
	// Checks are counted instead of time, so that a paused or starved process accumulates no stall.
	suspectStallChecks = 3
	failedStallChecks  = 20
	// reachabilityCheckInterval separates the two checks that must both find the node unreachable.
	reachabilityCheckInterval = 5 * time.Second
	// The time between two releases doubles from minReleaseInterval to maxReleaseInterval.
	minReleaseInterval = 30 * time.Second
	maxReleaseInterval = 5 * time.Minute
	// newFileErrorLifetime is how long the node is suspect after it has failed to create a tenant's files.
	newFileErrorLifetime = time.Minute
)

var errUnreachable = errors.New("the other nodes cannot connect to this node's advertise_url")

// Tenants is the tenants of a serving node.
type Tenants interface {
	FindFileFault() error
	Stats() tenant.Stats
}

// Peers is what the other nodes can do.
type Peers interface {
	IsUnreachable(ctx context.Context, minSilence time.Duration) bool
	CanServeWithout(ctx context.Context, node string, count int) bool
}

// Failover gives a stream's tenants to other nodes.
type Failover interface {
	GetRestartTimeout() time.Duration
	ReleaseStream(ctx context.Context, id chain.StreamID, epoch uint64) error
}

// Options holds what a Monitor uses of its node.
type Options struct {
	Config         *config.Config
	FS             vfs.FS
	Peers          Peers
	Failover       Failover
	IsStoreHealthy func() bool
	// GetTenants returns nil while the node is not serving.
	GetTenants func() Tenants
}

// Monitor holds what a node knows of the faults of its own machine.
type Monitor struct {
	options Options
	probe   syncProbe
	// leader is that of the latest epoch, also while that starts or stops.
	leader        atomic.Pointer[replication.Leader]
	report        atomic.Pointer[faultReport]
	isUnreachable atomic.Bool
	// releaseCause is set from the stop of a leader for a fault until the next epoch.
	releaseCause atomic.Pointer[error]
	starts       unstableStarts
	// newFileErrorTime is nil before the first RecordNewFileError.
	newFileErrorTime atomic.Pointer[time.Time]
}

// NewMonitor returns a Monitor that knows the unstable starts of earlier processes.
func NewMonitor(options Options) *Monitor {
	monitor := &Monitor{options: options}
	monitor.starts.load(options.FS, options.Config.DataDir)
	return monitor
}

// SetLeader makes the checks follow the log of a new epoch.
func (m *Monitor) SetLeader(leader *replication.Leader) { m.leader.Store(leader) }

// RecordStart counts a new epoch as unstable until MarkStable.
func (m *Monitor) RecordStart() { m.starts.recordStart() }

// MarkStable follows an epoch that has served for StableDuration, or has ended in a clean stop.
func (m *Monitor) MarkStable() { m.starts.reset() }

// GetSyncLatency returns how long an fsync takes on the disk now.
func (m *Monitor) GetSyncLatency() time.Duration { return m.probe.getLatency() }

// HasDiskFailed reports whether a file call may fail or hang.
func (m *Monitor) HasDiskFailed() bool { return m.getReport().diskErr != nil }

// IsSuspect reports whether the node should get no new tenants.
func (m *Monitor) IsSuspect() bool { return m.getReport().isSuspect }

// faultReport is the result of one check.
type faultReport struct {
	// diskErr lasts until the disk works again. Any other fault, epochErr, may end with the epoch.
	diskErr, epochErr error
	isSuspect         bool
}

func (r faultReport) getError() error { return cmp.Or(r.diskErr, r.epochErr) }

func (m *Monitor) getReport() (report faultReport) {
	if latest := m.report.Load(); latest != nil {
		report = *latest
	}
	// The entry node of a refused creation asks before the next check.
	report.isSuspect = report.isSuspect || m.hasNewFileError()
	return report
}

// RecordNewFileError follows a failure to create the files of a tenant.
func (m *Monitor) RecordNewFileError() { m.newFileErrorTime.Store(new(time.Now())) }

func (m *Monitor) hasNewFileError() bool {
	errorTime := m.newFileErrorTime.Load()
	return errorTime != nil && time.Since(*errorTime) < newFileErrorLifetime
}

// HasFailed reports whether the node, which is not serving, is not about to either.
func (m *Monitor) HasFailed() bool {
	return m.releaseCause.Load() != nil || m.getReport().diskErr != nil
}

// stallCounter counts the consecutive checks that found the same work unfinished.
type stallCounter[Work comparable] struct {
	work       Work
	checkCount int
}

func (c *stallCounter[Work]) recordCheck(work Work, isPending bool) int {
	if c.checkCount++; !isPending || work != c.work {
		c.work, c.checkCount = work, 0
	}
	return c.checkCount
}

// releaseBackoff limits the streams that a lasting fault uses up if a tenant keeps returning to this node.
type releaseBackoff struct {
	releaseTime time.Time
	interval    time.Duration
}

func (b *releaseBackoff) isDue() bool { return time.Since(b.releaseTime) > b.interval }

func (b *releaseBackoff) recordRelease() {
	if time.Since(b.releaseTime) > 2*maxReleaseInterval {
		b.interval = 0
	}
	b.releaseTime, b.interval = time.Now(), min(max(2*b.interval, minReleaseInterval), maxReleaseInterval)
}

// Run runs until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { m.probe.runProbes(ctx, m.options.FS, m.options.Config.DataDir) })
	workers.Go(func() { m.checkReachability(ctx) })
	var stalls diskStalls
	var releases releaseBackoff
	for range task.Repeat(ctx, "fault check", faultCheckInterval) {
		leader := m.leader.Load()
		report := m.checkFaults(leader, &stalls)
		m.report.Store(&report)
		isDue := report.diskErr != nil || report.epochErr != nil && releases.isDue()
		if isDue && leader != nil && leader.Err() == nil && m.canFailOver(ctx) {
			cause := report.getError()
			m.releaseCause.Store(&cause)
			leader.Stop(cause)
			releases.recordRelease()
		}
	}
}

// diskStalls follows the fsyncs of the log and of the probe, and the allocation of the log's next file.
type diskStalls struct {
	allocation stallCounter[*replication.Leader]
	log        stallCounter[syncProgress]
	probe      stallCounter[syncProgress]
}

type syncProgress struct {
	leader         *replication.Leader
	syncedOffset   uint64
	probeStartTime time.Time
}

func (m *Monitor) checkFaults(leader *replication.Leader, stalls *diskStalls) (report faultReport) {
	progress, isPending := syncProgress{leader: leader}, false
	if leader != nil {
		progress.syncedOffset, isPending = leader.GetSyncProgress()
	}
	logStall, probe := stalls.log.recordCheck(progress, isPending), m.probe.getState()
	// While the log advances, the disk is only slow.
	progress.probeStartTime = probe.startTime
	probeStall := stalls.probe.recordCheck(progress, !probe.startTime.IsZero())
	allocationStall := stalls.allocation.recordCheck(leader, m.hasAllocationFault(leader))
	maxStall := max(failedStallChecks, int(2*m.options.Failover.GetRestartTimeout()/faultCheckInterval))
	switch {
	case probe.errorCount >= maxSyncProbeErrors:
		report.diskErr = fmt.Errorf("the disk of data_dir has failed: %w", probe.err)
	case probeStall >= maxStall:
		report.diskErr = fmt.Errorf("the disk of data_dir has completed no fsync for %d s", maxStall)
	case logStall >= maxStall:
		report.epochErr = fmt.Errorf("the node log has not been written for %d s, because its disk hangs or is full", maxStall)
	case allocationStall >= maxStall:
		report.epochErr = fmt.Errorf("the node log has got no new file for %d s; check the inodes, quota and permissions of data_dir", maxStall)
	}
	isUnreachable := m.isUnreachable.Load()
	if tenants := m.options.GetTenants(); tenants != nil && report.epochErr == nil {
		if report.epochErr = tenants.FindFileFault(); isUnreachable && tenants.Stats().TenantCount > 0 {
			report.epochErr = errUnreachable
		}
	}
	report.isSuspect = report.getError() != nil || isUnreachable || probe.errorCount > 0 ||
		max(logStall, probeStall, allocationStall) >= suspectStallChecks
	return report
}

// hasAllocationFault reports whether the log of leader refuses appends for a cause that no tenant's load explains.
// Backpressure and rebalancing deal with a disk that reports its lack of space.
func (m *Monitor) hasAllocationFault(leader *replication.Leader) bool {
	if leader == nil || leader.Err() != nil {
		return false
	}
	err := leader.File().GetAllocationError()
	if tenants := m.options.GetTenants(); tenants != nil && logfile.IsNoSpace(err) {
		return tenants.Stats().DiskFreeBytes > logfile.MaxFileSize
	}
	return err != nil && !logfile.IsResourceShortage(err)
}

// checkReachability covers a node whose heartbeats arrive, because it dials those connections itself.
func (m *Monitor) checkReachability(ctx context.Context) {
	// A ring predecessor sends a probe in each restart timeout.
	minSilence := max(m.options.Failover.GetRestartTimeout()*3/2, reachabilityCheckInterval)
	for wasUnreachable := false; contextutil.Sleep(ctx, reachabilityCheckInterval); {
		isUnreachable := m.options.Peers.IsUnreachable(ctx, minSilence)
		m.isUnreachable.Store(isUnreachable && wasUnreachable)
		wasUnreachable = isUnreachable
	}
}

// canFailOver reports whether another node could serve this node's tenants, with a third as its log replica.
func (m *Monitor) canFailOver(ctx context.Context) bool {
	return m.options.IsStoreHealthy() && m.options.Peers.CanServeWithout(ctx, m.options.Config.NodeID, 1+min(1, m.options.Config.LogReplicas))
}

// ReleaseTenants gives other nodes the tenants of the sealed or abandoned stream id, if a fault keeps this node from serving them.
func (m *Monitor) ReleaseTenants(ctx context.Context, id chain.StreamID, index *pack.Index) (isReleased bool, err error) {
	cause := cmp.Or(m.getReport().diskErr, m.starts.check())
	if stopCause := m.releaseCause.Load(); stopCause != nil {
		cause = *stopCause
	}
	hasTenants := false
	for _, entry := range index.Tenants {
		hasTenants = hasTenants || entry.Attached
	}
	if cause == nil || !hasTenants || !m.canFailOver(ctx) {
		return false, nil
	}
	slog.Warn("the node gives its tenants to other nodes", "stream", id, "epoch", index.Epoch, "cause", cause)
	if err = m.options.Failover.ReleaseStream(ctx, id, index.Epoch); err == nil {
		m.starts.reset() // After a crash before this, the next process must not claim the tenants back.
	}
	return true, err
}

// CheckMayOpenEpoch keeps a node with a failed disk from taking part while the others can do without it.
func (m *Monitor) CheckMayOpenEpoch(ctx context.Context) error {
	m.releaseCause.Store(nil)
	if err := m.getReport().diskErr; err != nil && m.canFailOver(ctx) {
		return err
	}
	return nil
}

// ListProblems returns the lines of /healthz about the node's machine.
func (m *Monitor) ListProblems() (problems []string) {
	report := m.getReport()
	err := report.getError()
	if err == nil && m.isUnreachable.Load() {
		err = errUnreachable
	}
	if err != nil {
		problems = append(problems, err.Error())
	}
	if m.hasNewFileError() {
		problems = append(problems, "the files of a new tenant could not be created in data_dir")
	}
	return problems
}
