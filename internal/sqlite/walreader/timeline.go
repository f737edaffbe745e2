package walreader

import (
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"bilberry.dev/bilberry/internal/format/wal"
)

// Beyond exactObservationCount unread observations, each covers up to mergedInterval. That bounds their memory.
const (
	exactObservationCount = 4096
	mergedInterval        = 250 * time.Millisecond
)

// Activity is the result of Reader.Poll.
type Activity int

// The values ascend in urgency.
const (
	Idle Activity = iota
	// Committed means that there are new commits, which the reader's lock protects.
	Committed
	// Blocking means that the application may be waiting for the reader to change its locks.
	Blocking
)

// observation says that the commits through header were made after notBefore, and at or before notAfter.
type observation struct {
	header              wal.IndexHeader
	notBefore, notAfter time.Time
}

// timeline records when the wal-index changed, so that a commit's time does not depend on when it is read.
// It is the only state of a Reader that other goroutines use.
type timeline struct {
	mutex sync.Mutex
	// index is nil without a live wal-index.
	index   *sharedIndex
	raw     rawIndexState
	state   wal.IndexState
	isValid bool
	// wasLive is set if a process used index when the walUseCount was checkedUseCount.
	wasLive         bool
	checkedUseCount uint64
	// header is the last valid one.
	header wal.IndexHeader
	// changeTime is when header was first read.
	changeTime time.Time
	// hasFullCheckpoint is set by a checkpoint that kept up with the commits, which no reader of the application held back.
	hasFullCheckpoint bool
	// observations cover every unread commit that was made before pollTime.
	observations []observation
	pollTime     time.Time
	// pathTime is when the path last named the open file. It limits the watermark once isPathStale is set.
	pathTime    time.Time
	isPathStale bool
	// isSettled is false while the reader handles an event, and may watch another WAL than the application writes.
	isSettled bool
	// isResyncing holds the watermark at heldWatermark.
	isResyncing   bool
	heldWatermark time.Time
	// isSuspended is set while an inotify event precedes every commit, so that no poll is needed.
	isSuspended bool
	// isUrgent makes a commit count as Blocking.
	isUrgent bool
}

// pollLocked reads the wal-index. The caller has delivered the inotify events since start.
func (t *timeline) pollLocked(start time.Time, source *subscription) (activity Activity) {
	if t.index != nil {
		var raw rawIndexState
		if t.index.readRaw(&raw); raw != t.raw {
			previous := t.state
			t.raw = raw
			t.state, t.isValid = raw.decode()
			if activity = Committed; t.isUrgent || t.state.BackfillCount != previous.BackfillCount ||
				t.state.AttemptedBackfillCount != previous.AttemptedBackfillCount {
				activity = Blocking
			}
			if t.isValid {
				t.hasFullCheckpoint = t.hasFullCheckpoint ||
					t.state.AttemptedBackfillCount > max(previous.AttemptedBackfillCount, max(t.header.MaxFrame, 1)-1)
				t.observeLocked(t.state.IndexHeader)
			}
		}
		if !t.isValid {
			return activity
		}
	}
	if t.isIndexLiveLocked(source) {
		t.advanceLocked(start, source)
	}
	return activity
}

// isIndexLiveLocked reports whether index has every commit. The last process that uses it closes the WAL when it ends.
func (t *timeline) isIndexLiveLocked(source *subscription) bool {
	if t.index == nil {
		return false
	}
	if useCount := source.walUseCount.Load(); useCount != t.checkedUseCount || !t.wasLive {
		t.wasLive, _ = t.index.isLive() // The next Refresh reports the error.
		t.checkedUseCount = useCount
	}
	return t.wasLive
}

// advanceLocked states that observations cover every commit before start, unless an event may have hidden one.
func (t *timeline) advanceLocked(start time.Time, source *subscription) {
	if t.isSettled && !source.isPending.Load() && start.After(t.pollTime) {
		t.pollTime = start
	}
}

func (t *timeline) observeLocked(header wal.IndexHeader) {
	if header == t.header {
		return
	}
	added := observation{header, t.pollTime, time.Now()}
	// A recovery has removed commits, and others will take their frames.
	for index, earlier := range slices.Backward(t.observations) {
		if earlier.header.Salt != header.Salt || earlier.header.MaxFrame <= header.MaxFrame {
			break
		}
		added.notBefore, t.observations = earlier.notBefore, t.observations[:index]
	}
	if count := len(t.observations); count > exactObservationCount {
		if last := t.observations[count-1]; added.notAfter.Sub(last.notBefore) < mergedInterval {
			added.notBefore, t.observations = last.notBefore, t.observations[:count-1]
		}
	}
	t.header, t.changeTime, t.observations = header, added.notAfter, append(t.observations, added)
}

// findInterval returns the interval of the commits that end at firstFrame through lastFrame, and drops the earlier observations.
func (t *timeline) findInterval(salt uint64, firstFrame, lastFrame uint32) (notBefore, notAfter time.Time, isFound bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	findObservation := func(frame uint32) int {
		return slices.IndexFunc(t.observations, func(candidate observation) bool {
			return candidate.header.Salt == salt && candidate.header.MaxFrame >= frame
		})
	}
	lastIndex := findObservation(lastFrame)
	if lastIndex < 0 {
		return notBefore, notAfter, false
	}
	notAfter = t.observations[lastIndex].notAfter
	t.observations = t.observations[findObservation(firstFrame):]
	return t.observations[0].notBefore, notAfter, true
}

// dropThrough removes the observations up to that of head, whose commits are all read.
func (t *timeline) dropThrough(head wal.IndexHeader) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index := slices.IndexFunc(t.observations, func(candidate observation) bool { return candidate.header == head })
	if t.observations = t.observations[index+1:]; len(t.observations) == 0 {
		t.observations = nil
	}
}

func (t *timeline) getWatermarkLocked() time.Time {
	switch {
	case t.isResyncing:
		return t.heldWatermark
	case len(t.observations) > 0:
		return t.observations[0].notBefore
	}
	return t.pollTime
}

func (t *timeline) update(change func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	change()
}

// Poll notes the time of new commits. The caller has called Watcher.ReadEvents since start. It is safe for concurrent use.
func (r *Reader) Poll(start time.Time) Activity {
	r.timeline.mutex.Lock()
	defer r.timeline.mutex.Unlock()
	return r.timeline.pollLocked(start, r.events)
}

// GetWatermark returns a time such that every earlier commit has passed Advance. It is safe for concurrent use.
func (r *Reader) GetWatermark() time.Time {
	readTime := r.watcher.getReadTime()
	r.verifyPath(0)
	r.pollClosedDatabase()
	return r.limitToExplainedWrites(r.pollWatermark(readTime))
}

// pollClosedDatabase advances the time of a suspended reader without a live wal-index. No event announces
// a connection whose WAL is in another directory.
func (r *Reader) pollClosedDatabase() {
	start, isUnpolled, timeline := time.Now(), false, &r.timeline
	var lockType int16
	var err error
	timeline.update(func() {
		if isUnpolled = timeline.isSuspended && !timeline.isIndexLiveLocked(r.events); isUnpolled {
			lockType, err = getForeignLock(r.database, sharedRange)
		}
	})
	if !isUnpolled {
		return
	}
	if err != nil || r.watcher.ReadEvents() != nil || lockType != unix.F_UNLCK && !r.areDescriptorsKnownReadOnly() {
		r.events.wake()
		return
	}
	timeline.update(func() {
		if timeline.isSuspended {
			timeline.advanceLocked(start, r.events)
		}
	})
}

func (r *Reader) pollWatermark(readTime time.Time) time.Time {
	r.timeline.mutex.Lock()
	defer r.timeline.mutex.Unlock()
	// The poll also finds the commit of an exclusive connection, whose write lock SuspendPolling cannot see.
	if r.timeline.isSuspended && !r.events.isPending.Load() && r.timeline.pollLocked(readTime, r.events) != Idle {
		r.events.wake()
	}
	watermark := r.timeline.getWatermarkLocked()
	if r.timeline.isPathStale && watermark.After(r.timeline.pathTime) {
		return r.timeline.pathTime
	}
	return watermark
}

// SuspendPolling makes the next write to the files call wake, and reports whether Poll is unnecessary until the next Refresh.
func (r *Reader) SuspendPolling() (isSuspended bool, err error) {
	if !r.timeline.isSettled || !r.IsCaughtUp() || !r.getUnexplainedWriteTime().IsZero() {
		return false, nil
	}
	isIdle := true
	if r.index != nil {
		if r.watcher.watchWALWrites(r.events, true) != nil {
			return false, nil // The WAL is unlinked.
		}
		// A writer holds this lock from before it writes a frame until it has committed it.
		var lockType int16
		lockType, err = getForeignLock(r.index.file, writeRange)
		// No event announces a checkpoint that waits for the reader's slot.
		if isIdle = err == nil && lockType == unix.F_UNLCK && !r.index.limitsCheckpoints(r.readIndexState()); isIdle {
			isIdle, err = r.isIndexCurrent()
		}
	}
	r.timeline.update(func() {
		if r.timeline.pollLocked(time.Time{}, r.events) != Idle {
			isIdle = false
			r.events.wake()
		}
		r.timeline.isSuspended = isIdle
	})
	if !isIdle {
		err = errors.Join(err, r.watcher.watchWALWrites(r.events, false))
	}
	return isIdle, err
}

// resumePollingLocked advances the time through the period without an event. The caller has delivered the events,
// and holds the mutexes of the Watcher and the timeline.
func (r *Reader) resumePollingLocked() {
	if !r.timeline.isSuspended {
		return
	}
	quietTime, isPending := r.watcher.getReadTime(), r.events.isPending.Load()
	if isPending {
		quietTime = r.events.quietTime
	}
	// A connection with a hidden WAL raises no event until it writes the database file.
	isVisible := isPending && !r.events.isPendingWrite || r.timeline.isIndexLiveLocked(r.events)
	if r.timeline.isSuspended = false; isVisible && quietTime.After(r.timeline.pollTime) {
		r.timeline.pollTime = quietTime
	}
	if r.index != nil {
		_ = r.watcher.watchWALWritesLocked(r.events, false) // Only a start can fail.
	}
}
