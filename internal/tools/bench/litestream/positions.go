package litestream

import (
	"slices"
	"sync"
	"time"
)

const snapshotLevel = 9

// walPosition is the end of a commit or of a captured range. The salt changes when the WAL restarts.
type walPosition struct {
	salt       uint64
	frameCount int64
	time       time.Time
}

// includesCommit reports whether a capture that ends at p includes commit.
func (p walPosition) includesCommit(commit walPosition) bool {
	if p.salt == commit.salt {
		return commit.frameCount <= p.frameCount
	}
	return commit.time.Before(p.time) // Salts have no order, so the time tells which WAL is the earlier one.
}

// backupState is what the store holds of one database.
type backupState struct {
	publishedTxid  uint64
	compactedBytes int64
	hasLevel       [snapshotLevel + 1]bool
}

// hasInitialCopies reports whether the levels that copy a new database within the first minute have done so.
func (s backupState) hasInitialCopies() bool {
	return s.hasLevel[0] && s.hasLevel[1] && s.hasLevel[snapshotLevel]
}

// positionTracker translates the WAL ranges of uploaded files into commit numbers.
type positionTracker struct {
	mutex   sync.Mutex
	commits []walPosition
	// captured is the end of the last level-0 upload.
	captured walPosition
	state    backupState
}

func (t *positionTracker) recordCommit(end walPosition) (txid uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.commits = append(t.commits, end)
	if t.captured.includesCommit(end) { // A checkpoint can delay the return of COMMIT beyond the upload.
		t.state.publishedTxid = uint64(len(t.commits))
	}
	return uint64(len(t.commits))
}

func (t *positionTracker) recordUpload(completed upload) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.state.hasLevel[completed.level] = true
	if completed.level > 0 {
		if !completed.isFullCopy {
			t.state.compactedBytes += completed.sizeBytes
		}
		return
	}
	t.captured = completed.end
	for index, commit := range slices.Backward(t.commits) {
		if completed.end.includesCommit(commit) {
			t.state.publishedTxid = max(t.state.publishedTxid, uint64(index+1))
			return
		}
	}
}

func (t *positionTracker) getState() backupState {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.state
}
