package repair

import (
	"context"
	"slices"
	"sync"

	"bilberry.dev/bilberry/internal/format/manifest"
)

// maxScanCount bounds the memory and store traffic of a tenant's running scans.
const maxScanCount = 2

// Scan is the read-only part of a check, which runs while its request waits for an earlier check.
type Scan struct {
	sequence uint64
	// manifest and repairCount are those at the start of the scan.
	manifest    *manifest.Manifest
	repairCount uint64
	// done is closed once isClean is set.
	done    chan struct{}
	isClean bool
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
	scan := &Scan{
		sequence: earlierCount + 1, repairCount: v.repairCount.Load(), manifest: v.Committer.Manifest(),
		done: make(chan struct{}),
	}
	if !v.Reporter.addScan(scan) {
		return
	}
	found, err := v.Scrubber.FindDamage(ctx, nil, nil)
	v.Reporter.finishScan(scan, err == nil && len(found.Findings) == 0)
}

// waitForCleanScan reports whether scan, which may be nil, found no damage and still applies. A
// scan skips marked objects and an unprotected tenant's restores, and misses what another check found later.
func (v *Verifier) waitForCleanScan(ctx context.Context, scan *Scan) bool {
	if scan == nil || scan.repairCount != v.repairCount.Load() {
		return false
	}
	select {
	case <-scan.done:
	case <-ctx.Done():
		return false
	}
	m := v.Committer.Manifest()
	return scan.isClean && m.Protection() == scan.manifest.Protection() && slices.Equal(m.Damaged, scan.manifest.Damaged)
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

func (r *Reporter) finishScan(scan *Scan, isClean bool) {
	r.scanList.mutex.Lock()
	defer r.scanList.mutex.Unlock()
	r.scanList.runningCount--
	scan.isClean = isClean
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
