package engine

import (
	"sync"
	"sync/atomic"

	"bilberry.dev/bilberry/internal/base/chain"
)

// Ownership describes one uninterrupted period in which this process commits to a database, however often the
// Database is closed and opened meanwhile. It shows which owner can have committed the txid after a session's last one.
type Ownership struct {
	startOnce     sync.Once
	startTxid     chain.Txid
	confirmedTxid atomic.Uint64

	mutex                 sync.Mutex
	unverifiedResumptions []ResumptionID
}

// ResumptionID identifies the saved state from which a session has resumed.
type ResumptionID [24]byte

const maxUnverifiedResumptions = 128

// RecordUnverifiedResumption states that a session has resumed for a write without the consent of its former node.
func (o *Ownership) RecordUnverifiedResumption(id ResumptionID) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if len(o.unverifiedResumptions) < maxUnverifiedResumptions {
		o.unverifiedResumptions = append(o.unverifiedResumptions, id)
	}
}

// ListUnverifiedResumptions returns a slice that the caller must not change.
func (o *Ownership) ListUnverifiedResumptions() (ids []ResumptionID, isComplete bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.unverifiedResumptions, len(o.unverifiedResumptions) < maxUnverifiedResumptions
}

// GetStartTxid returns the last txid before the period's first session or restore.
func (o *Ownership) GetStartTxid() chain.Txid { return o.startTxid }

// GetConfirmedTxid returns the highest durable txid that a session or restore of the period has seen.
func (o *Ownership) GetConfirmedTxid() chain.Txid { return chain.Txid(o.confirmedTxid.Load()) }

// RecordOpen must precede the first statement of each session of the period.
func (o *Ownership) RecordOpen(session *Session) {
	o.startOnce.Do(func() { o.startTxid = session.database.store.Position().Txid })
}

// RecordConfirmed follows a successful Confirm of session. It returns true once, for the first txid after GetStartTxid.
func (o *Ownership) RecordConfirmed(session *Session) (isFirstCommit bool) {
	return o.RecordConfirmedTxid(session.GetConfirmedTxid())
}

// RecordStart is RecordOpen for a commit without a session, such as a restore, that will follow lastTxid.
func (o *Ownership) RecordStart(lastTxid chain.Txid) {
	o.startOnce.Do(func() { o.startTxid = lastTxid })
}

// RecordConfirmedTxid is RecordConfirmed for a commit without a session.
func (o *Ownership) RecordConfirmedTxid(confirmed chain.Txid) (isFirstCommit bool) {
	txid, startTxid := uint64(confirmed), uint64(o.startTxid)
	for previous := o.confirmedTxid.Load(); previous < txid; previous = o.confirmedTxid.Load() {
		if o.confirmedTxid.CompareAndSwap(previous, txid) {
			return previous <= startTxid && startTxid < txid
		}
	}
	return false
}

// GetConfirmedTxid returns the highest txid that the session has reported to its client.
func (s *Session) GetConfirmedTxid() chain.Txid {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.confirmedTxid
}

// RecordRead makes the next Confirm cover txid, as if the session had read that state.
func (s *Session) RecordRead(txid chain.Txid) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unconfirmed.addTxid(txid)
}
