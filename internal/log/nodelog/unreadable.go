package nodelog

import (
	"fmt"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/log/logfile"
)

// mediaErrorTimeout is how long the disk must keep failing before KeepUnreadable no longer applies.
// The records hold their log files meanwhile, since they cannot be relocated.
const mediaErrorTimeout = 10 * time.Minute

// mediaErrorPeriod spans media errors that are less than mediaErrorTimeout apart.
type mediaErrorPeriod struct{ firstTime, lastTime time.Time }

// KeepUnreadable sets whether records stay after a media error, which may be transient. The read then fails with
// ErrTemporary. That suits a log that may be a last copy, and for which no request waits.
func (t *TenantLog) KeepUnreadable(isKept bool) {
	t.log.mutex.Lock()
	defer t.log.mutex.Unlock()
	if t.mediaErrors = nil; isKept {
		t.mediaErrors = &mediaErrorPeriod{}
	}
}

// handleReadError forgets the records of txid, unless its result is ErrTemporary.
func (t *TenantLog) handleReadError(txid chain.Txid, err error) error {
	t.log.mutex.Lock()
	defer t.log.mutex.Unlock()
	if logfile.IsTemporary(err) || logfile.IsMediaError(err) && t.mediaErrors != nil && t.mediaErrors.recordError() < mediaErrorTimeout {
		err = fmt.Errorf("%w: %w", ErrTemporary, err)
	} else {
		t.removeExtentsLocked(t.searchLocked(txid, 0), t.searchLocked(txid+1, 0))
	}
	return fmt.Errorf("read txid %d of tenant %s from the local log: %w", txid, t.id, err)
}

// recordError returns the length of the period.
func (p *mediaErrorPeriod) recordError() time.Duration {
	now := time.Now()
	if now.Sub(p.lastTime) >= mediaErrorTimeout {
		p.firstTime = now
	}
	p.lastTime = now
	return now.Sub(p.firstTime)
}
