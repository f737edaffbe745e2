package replication

import (
	"context"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/log/nodelog"
)

// Only another machine's clock shows that this one was paused before a commit, and a recovery may keep any frame that
// has left memory. So the commits of a group follow a header, and stay in memory until a replica has answered a round
// and the header has the lag which that answer shows. Every prefix of the log then has the bound of its commits.

// groupHeader is a nodelog.KindTimeError entry that has not left memory.
type groupHeader struct {
	offset uint64
	// commitTime is that of the group's first commit, which was appended at appendedAt.
	commitTime chain.Time
	appendedAt time.Time
}

func (h *groupHeader) encodeEntry(lag time.Duration) []byte {
	entry := nodelog.Entry{Kind: nodelog.KindTimeError, TimeError: clock.ErrorBound{Behind: lag}}
	entry.Record.Time = h.commitTime
	return nodelog.AppendEntry(nil, &entry)
}

// AppendCommit is Append for the last part of a transaction with commitTime.
func (l *Leader) AppendCommit(payload []byte, commitTime chain.Time) (offset, end uint64, err error) {
	l.groupMutex.Lock()
	defer l.groupMutex.Unlock()
	options := &l.service.options
	if l.openHeader == nil && options.TimeRecorder != nil && options.ReplicaCount > 0 {
		header := &groupHeader{commitTime: commitTime, appendedAt: time.Now()}
		if header.offset, _, err = l.Append(header.encodeEntry(0)); err != nil {
			return 0, 0, err
		}
		l.openHeader = header
	}
	return l.Append(payload)
}

// closeGroup returns the end of the frames that may now leave memory. It waits for a replica if they hold a commit.
func (l *Leader) closeGroup(ctx context.Context) (end uint64, err error) {
	l.groupMutex.Lock()
	header, end := l.openHeader, l.file.End()
	l.openHeader = nil
	l.groupMutex.Unlock()
	if header == nil {
		return end, nil
	}
	if err := l.ConfirmOwnership(ctx); err != nil {
		return 0, err
	}
	recorder := l.service.options.TimeRecorder
	lag := recorder.BoundError().Behind // It is read first, because a jump in between would clear it.
	if jump := time.Duration(recorder.Now()-header.commitTime) - time.Since(header.appendedAt); jump > clock.Resolution {
		lag += jump
	}
	if lag > 0 {
		err = l.file.ReplaceFrame(header.offset, header.encodeEntry(lag))
	}
	return end, err
}
