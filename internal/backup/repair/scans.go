package repair

import (
	"context"
	"slices"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/backup/scrub"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// ScanDelay is how long a request waits for other work before its own reads start.
// Requests that arrive within it share those reads.
const ScanDelay = 500 * time.Millisecond

// maxScanCount bounds the memory and store traffic of a tenant's running scans.
const maxScanCount = 2

// Scan is the read-only part of a check, which runs while its request waits for an earlier check or for the manifest.
type Scan struct {
	sequence uint64
	// manifest and repairCount are those at the start of the scan.
	manifest    *manifest.Manifest
	repairCount uint64
	// done is closed once found and err are set.
	done  chan struct{}
	found scrub.Result
	err   error
	// timer and cancel are set by scheduleScan.
	timer  *time.Timer
	cancel context.CancelFunc
}

// scanList holds the latest scans, in the order of their sequence.
type scanList struct {
	mutex        sync.Mutex
	scans        []*Scan
	runningCount int
}

// RunScan searches for damage on behalf of the requests for which CountStartedChecks returned earlierCount.
// It returns at once if a check or scan has started since then, or if maxScanCount scans are running.
func (v *Verifier) RunScan(ctx context.Context, earlierCount uint64) {
	scan := v.newScan(earlierCount + 1)
	if !v.Reporter.addScan(scan) {
		return
	}
	scan.found, scan.err = v.Scrubber.FindDamage(ctx, nil, nil, nil)
	v.Reporter.finishScan(scan)
}

// scheduleScan returns a scan that starts after ScanDelay, for the check that its caller runs.
// The check's records and marks may each wait for every queued change of the manifest, which the scan need not.
func (v *Verifier) scheduleScan(ctx context.Context) *Scan {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	scan := v.newScan(0)
	scan.cancel, scan.timer = cancel, time.AfterFunc(ScanDelay, func() {
		defer close(scan.done)
		scan.found, scan.err = v.Scrubber.FindDamage(ctx, nil, nil, nil)
	})
	return scan
}

func (v *Verifier) newScan(sequence uint64) *Scan {
	return &Scan{sequence: sequence, repairCount: v.repairCount.Load(), manifest: v.Committer.Manifest(), done: make(chan struct{})}
}

// stopTimer ends a scheduled scan that has not started.
func (s *Scan) stopTimer() {
	if s.timer != nil && s.timer.Stop() {
		s.err = context.Canceled
		close(s.done)
	}
}

// cancelIfScheduled returns once a result of scheduleScan has ended. s may be nil.
func (s *Scan) cancelIfScheduled() {
	if s != nil && s.timer != nil {
		s.stopTimer()
		s.cancel()
		<-s.done
	}
}

// isScanCurrent reports whether scan, which may be nil, still applies. A scan skips marked
// objects and an unprotected tenant's restores, and misses what another check found later.
func (v *Verifier) isScanCurrent(scan *Scan) bool {
	m := v.Committer.Manifest()
	return scan != nil && scan.repairCount == v.repairCount.Load() &&
		m.Protection() == scan.manifest.Protection() && slices.Equal(m.Damaged, scan.manifest.Damaged)
}

// waitForScan returns the result of scan, which may be nil, if the check can use it. Damage
// counts only from a scheduled scan, since any other has run beside an earlier check's repair.
func (v *Verifier) waitForScan(ctx context.Context, scan *Scan) (found scrub.Result, ok bool) {
	if !v.isScanCurrent(scan) {
		return found, false
	}
	scan.stopTimer()
	select {
	case <-scan.done:
	case <-ctx.Done():
		return found, false
	}
	return scan.found, scan.err == nil && (scan.timer != nil || len(scan.found.Findings) == 0) && v.isScanCurrent(scan)
}

func (r *Reporter) addScan(scan *Scan) (ok bool) {
	list := &r.scanList
	list.mutex.Lock()
	defer list.mutex.Unlock()
	if list.runningCount == maxScanCount || !r.startedCheckCount.CompareAndSwap(scan.sequence-1, scan.sequence) {
		return false
	}
	list.runningCount++
	list.scans = append(list.scans[max(0, len(list.scans)-maxScanCount):], scan)
	return true
}

func (r *Reporter) finishScan(scan *Scan) {
	r.scanList.mutex.Lock()
	defer r.scanList.mutex.Unlock()
	r.scanList.runningCount--
	close(scan.done)
}

// startCheck returns the first scan whose sequence exceeds earlierCount, or else nil and a new sequence.
func (r *Reporter) startCheck(earlierCount uint64) (scan *Scan, sequence uint64) {
	r.scanList.mutex.Lock()
	defer r.scanList.mutex.Unlock()
	for _, scan := range r.scanList.scans {
		if scan.sequence > earlierCount {
			return scan, scan.sequence
		}
	}
	r.scanList.scans = nil
	return nil, r.startedCheckCount.Add(1)
}
