package cluster

import (
	"context"
	"errors"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// A running node may have been left out of a bucket move if it is removed, or was interrupted: paused, or cut off from
// the store. It then stops serving for a move marker. Any other marker may be that of a rehearsal, which must not stop it.

const (
	moveSampleInterval = 500 * time.Millisecond
	// minPauseDuration is the least time between two samples that counts as a pause.
	minPauseDuration = 2 * time.Second
	// moveCheckInterval separates the reads of the markers while the node is not interrupted.
	moveCheckInterval = 10 * time.Second
	// moveCheckTimeout is how long the store may stall in one check.
	moveCheckTimeout = 3 * time.Second
	// resumeTimeout bounds the wait of requests for the read that follows a pause, since the store may be down.
	resumeTimeout = time.Second
	// markerResumeTimeout replaces resumeTimeout once that read has found a new marker, whose check takes more reads.
	markerResumeTimeout = 10 * time.Second
	resumePollInterval  = 10 * time.Millisecond
	// lateMarkerDuration is how long after an interruption a moved node may still retry the write of its marker.
	lateMarkerDuration = 2 * time.Minute
)

// moveSample is the state of WatchMoveMarkers.
type moveSample struct {
	// time is zero while no watch runs.
	time          time.Time
	interruptedAt time.Time
	// isChecked is set if the markers have been read since interruptedAt, and since the start of the watch.
	isChecked      bool
	resumeDeadline time.Time
}

// isOutdated reports whether the process was paused after the sample. Only the wall clock counts a suspension of the machine.
func (s moveSample) isOutdated(now time.Time) bool {
	return !s.time.IsZero() && max(now.Sub(s.time), now.Round(0).Sub(s.time)) > minPauseDuration
}

func (m *Membership) getMoveSample() moveSample {
	if sample := m.moveSample.Load(); sample != nil {
		return *sample
	}
	return moveSample{}
}

type moveCheckResult struct {
	startedAt time.Time
	isRemoved bool
	err       error
}

// WatchMoveMarkers returns once ctx ends, or with the reason why this running node must stop serving its store.
func (m *Membership) WatchMoveMarkers(ctx context.Context, isStoreHealthy func() bool) error {
	sample := m.getMoveSample()
	sample.time, sample.isChecked = time.Now(), false
	defer func() {
		sample.time = time.Time{}
		if limit := time.Now().Add(resumeTimeout); sample.resumeDeadline.After(limit) {
			sample.resumeDeadline = limit // The caller stops serving meanwhile.
		}
		m.moveSample.Store(new(sample))
	}()
	ticker := time.NewTicker(moveSampleInterval)
	defer ticker.Stop()
	results := make(chan moveCheckResult, 1)
	markerRead := contextutil.NewSignal()
	var lastCheckTime, resumedAt time.Time
	var isChecking, hadMarker bool
	for isTick := true; ; {
		m.moveSample.Store(new(sample))
		isUrgent := !sample.isChecked && (isStoreHealthy() || sample.time.Before(sample.resumeDeadline))
		if isTick && !isChecking && (isUrgent || time.Since(lastCheckTime) >= moveCheckInterval) {
			isChecking, lastCheckTime = true, time.Now()
			go func() { results <- m.checkLatestMoveMarker(ctx, markerRead) }()
		}
		var result moveCheckResult
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
			isTick = true
		case <-markerRead:
			if isTick = false; !hadMarker && !sample.resumeDeadline.IsZero() {
				sample.resumeDeadline = resumedAt.Add(markerResumeTimeout)
			}
		case result = <-results:
			isTick, isChecking = false, false
		}
		now := time.Now()
		isPaused, hasMarker := sample.isOutdated(now), errors.Is(result.err, errMayHaveMoved)
		if isPaused {
			resumedAt, sample.resumeDeadline = now, now.Add(resumeTimeout)
		}
		if sample.time = now; isPaused || !isStoreHealthy() || result.err != nil && !hasMarker {
			sample.interruptedAt, sample.isChecked = now, false
		}
		switch {
		case hasMarker && (result.isRemoved || !sample.isChecked && !hadMarker):
			return result.err
		case result.startedAt.After(sample.interruptedAt):
			hadMarker, sample.isChecked, sample.resumeDeadline = hasMarker, true, time.Time{}
		}
	}
}

// checkLatestMoveMarker is CheckMoveMarkers with a single read if the store has no marker.
// It notifies markerRead if that read finds one.
func (m *Membership) checkLatestMoveMarker(ctx context.Context, markerRead contextutil.Signal) moveCheckResult {
	ctx, cancel := progress.WithStallTimeout(ctx, moveCheckTimeout)
	defer cancel()
	result := moveCheckResult{startedAt: time.Now()}
	if _, err := m.store.Get(ctx, latestMoveMarkerKey); errors.Is(err, objectstore.ErrNotFound) {
		return result
	} else if err == nil {
		markerRead.Notify()
	}
	if result.err = m.CheckMoveMarkers(ctx, true); errors.Is(result.err, errMayHaveMoved) {
		stored, _ := m.ReadOwnRecord(ctx) // After an error the next check finds a removal.
		result.isRemoved = stored.Removed
	}
	return result
}

// WaitForMoveCheck delays a request that arrives just after a pause, until WatchMoveMarkers has read the markers.
func (m *Membership) WaitForMoveCheck(ctx context.Context) {
	for {
		sample, now := m.getMoveSample(), time.Now()
		if !sample.isOutdated(now) && !now.Before(sample.resumeDeadline) || !contextutil.Sleep(ctx, resumePollInterval) {
			return
		}
	}
}

// isUninterrupted reports whether this node serves, and has lately been neither paused nor cut off from the store.
func (m *Membership) isUninterrupted() bool {
	sample, now := m.getMoveSample(), time.Now()
	return !sample.time.IsZero() && sample.isChecked && !sample.isOutdated(now) && now.Sub(sample.interruptedAt) > lateMarkerDuration
}
