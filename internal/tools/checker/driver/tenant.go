package driver

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/tools/checker/history"
)

// tenant is what the driver has learned about a tenant.
type tenant struct {
	name     string
	baseTxid int64
	// isDeleted is set before the deletion is requested, whatever its outcome.
	isDeleted atomic.Bool
	// source is set for a fork whose creation was acknowledged.
	source atomic.Pointer[tenant]

	mutex                  sync.Mutex
	owner                  string
	commitTxid, backupTxid int64
	acknowledged           map[int64]bool
	// nextUnexplainedTxid follows the txids that takeUnexplainedPoints has returned.
	nextUnexplainedTxid int64
	// comparableTxids are those whose bytes were exported, or must equal another txid's.
	comparableTxids []int64
	// timestamps holds commit times, backup times and earlier queries.
	timestamps []time.Time
	// answerTxids are the answers to timestamp queries.
	answerTxids []int64
	// clockOffset estimates the owner's closed time minus the local clock.
	clockOffset time.Duration
	markPoints  []history.Point
	// undoRequests are the reverts and table restores that were not refused.
	undoRequests []history.Event
}

func newTenant(name string, baseTxid int64) *tenant {
	return &tenant{name: name, baseTxid: baseTxid, backupTxid: baseTxid, commitTxid: baseTxid, acknowledged: map[int64]bool{}}
}

func (t *tenant) observeEvent(event *history.Event) {
	if !event.IsAcknowledged() {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	reply := event.Reply
	t.commitTxid = max(t.commitTxid, reply.Txid)
	switch event.Kind {
	case history.KindWrite:
		t.acknowledged[reply.Txid] = true
	case history.KindRestoreInPlace:
		t.comparableTxids = append(t.comparableTxids, reply.Txid, reply.UndoTxid+1)
	case history.KindMark:
		t.markPoints = append(t.markPoints, history.Point{Mark: event.Name, Txid: &reply.Txid})
	case history.KindExport, history.KindFork:
		t.comparableTxids = append(t.comparableTxids, reply.Txid)
	}
	if !reply.Timestamp.IsZero() {
		t.timestamps = append(t.timestamps, reply.Timestamp)
	}
	if event.Point.Timestamp != nil {
		t.timestamps, t.answerTxids = append(t.timestamps, *event.Point.Timestamp), append(t.answerTxids, reply.Txid)
	}
	if status := reply.Status; status != nil && status.Name == t.name {
		t.commitTxid, t.backupTxid = max(t.commitTxid, status.CommitTxid), max(t.backupTxid, status.BackupTxid)
		t.owner = cmp.Or(status.Owner, event.Node)
		if !status.BackupTime.IsZero() {
			t.timestamps, t.clockOffset = append(t.timestamps, status.BackupTime), time.Until(status.BackupTime)
		}
	}
}

func newTxidPoint(txid int64) history.Point { return history.Point{Txid: &txid} }

func newTimePoint(timestamp time.Time) history.Point {
	return history.Point{Timestamp: new(timestamp.UTC())}
}

func (t *tenant) drawPublishedPoint(random *rand.Rand) history.Point {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return newTxidPoint(t.baseTxid + random.Int64N(t.backupTxid-t.baseTxid+1))
}

// drawPoint prefers boundaries: the published position, commit times and the present.
func (t *tenant) drawPoint(random *rand.Rand) history.Point {
	published := t.drawPublishedPoint(random)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	jitter := time.Duration(random.Int64N(int64(500 * time.Millisecond)))
	switch percentile := random.IntN(100); {
	case percentile < 6:
		return history.Point{}
	case percentile < 22:
		return newTxidPoint(t.backupTxid)
	case percentile < 25:
		return newTxidPoint(t.commitTxid)
	case percentile < 29:
		return newTimePoint(time.Now().Add(-jitter / 4))
	case percentile < 33:
		return newTimePoint(time.Now().Add(t.clockOffset + jitter))
	case percentile < 50 && len(t.timestamps) > 0:
		return newTimePoint(drawElement(random, t.timestamps).Add(drawElement(random, []time.Duration{-1, 0, 0, 1, jitter})))
	case percentile < 70 && len(t.comparableTxids) > 0:
		return newTxidPoint(drawElement(random, t.comparableTxids))
	}
	return published
}

// listUnacknowledgedPoints returns the txids that no reply to a write has explained.
func (t *tenant) listUnacknowledgedPoints() (points []history.Point) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for txid := t.baseTxid; txid <= t.commitTxid; txid++ {
		if !t.acknowledged[txid] {
			points = append(points, newTxidPoint(txid))
		}
	}
	return points
}

// takeUnexplainedPoints returns each published result of listUnacknowledgedPoints once.
func (t *tenant) takeUnexplainedPoints() []history.Point {
	points := t.listUnacknowledgedPoints()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	points = slices.DeleteFunc(points, func(point history.Point) bool {
		return *point.Txid < t.nextUnexplainedTxid || *point.Txid > t.backupTxid
	})
	if len(points) > 0 {
		t.nextUnexplainedTxid = *points[len(points)-1].Txid + 1
	}
	return points
}

// listAnswerSuccessors returns the txids whose commit times prove the timestamp answers exact.
func (t *tenant) listAnswerSuccessors() (points []history.Point) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, txid := range slices.Compact(slices.Sorted(slices.Values(t.answerTxids))) {
		if txid < t.commitTxid {
			points = append(points, newTxidPoint(txid+1))
		}
	}
	return points
}
