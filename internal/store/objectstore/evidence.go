package objectstore

import (
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// A read's score rises by 1 when it fails and the control round passes, and falls by
// failedRoundPenalty when that fails too. Errors that hit requests independently, at any
// rate, reach conclusiveScore before one success in about 1 of 10^9 reads.
const (
	conclusiveScore    = 16
	failedRoundPenalty = 2
	// minFailureDuration excludes a short burst of errors on one key.
	minFailureDuration = 3 * time.Second
	evidenceExpiry     = time.Minute
	maxEvidenceCount   = 4096

	maxControlKeyCount = 8
)

type evidence struct {
	score                int
	startedAt, updatedAt time.Time
}

// evidenceTable holds the scores of failing reads. They outlast a call, so that a caller with
// a short timeout reaches a verdict too, and a repeated read reaches it quickly.
type evidenceTable struct {
	mutex     sync.Mutex
	byRequest *simplelru.LRU[readRequest, evidence]
}

func newEvidenceTable() *evidenceTable {
	byRequest, _ := simplelru.NewLRU[readRequest, evidence](maxEvidenceCount, nil) // The size is positive.
	return &evidenceTable{byRequest: byRequest}
}

// recordRound returns the new score.
func (t *evidenceTable) recordRound(request readRequest, hasPassed bool) int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current, _ := t.byRequest.Get(request)
	if current.score == 0 || time.Since(current.updatedAt) > evidenceExpiry {
		current = evidence{startedAt: time.Now()}
	}
	if hasPassed {
		current.score = min(conclusiveScore, current.score+1)
	} else {
		current.score = max(0, current.score-failedRoundPenalty)
	}
	current.updatedAt = time.Now()
	t.byRequest.Add(request, current)
	return current.score
}

func (t *evidenceTable) isConclusive(request readRequest) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current, _ := t.byRequest.Get(request)
	return current.score == conclusiveScore && time.Since(current.startedAt) >= minFailureDuration
}

func (t *evidenceTable) clearRequest(request readRequest) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.byRequest.Remove(request)
}

// controlKeyList holds keys that were read or written recently, the most likely to be readable first.
type controlKeyList struct {
	mutex sync.Mutex
	keys  []string
}

func (l *controlKeyList) addKey(key string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.deleteKey(key)
	l.keys = slices.Insert(l.keys[:min(len(l.keys), maxControlKeyCount-1)], 0, key)
}

func (l *controlKeyList) selectKey(excludedKey string) (key string, exists bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, key := range l.keys {
		if key != excludedKey {
			return key, true
		}
	}
	return "", false
}

func (l *controlKeyList) demoteKey(key string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.deleteKey(key)
	l.keys = append(l.keys, key)
}

func (l *controlKeyList) removeKey(key string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.deleteKey(key)
}

// deleteKey needs the mutex.
func (l *controlKeyList) deleteKey(key string) {
	l.keys = slices.DeleteFunc(l.keys, func(listed string) bool { return listed == key })
}
