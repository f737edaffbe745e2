package published

import (
	"slices"
	"sync"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// Position is the published position: the head of the chain, except that it never decreases and stops
// while the chain is known to be broken. Its methods do no I/O.
type Position struct {
	Chain *Chain

	mutex sync.Mutex
	state positionState
}

type positionState struct {
	txid chain.Txid
	time chain.Time
	// isFrozen stops the position from the discovery of damage, before a manifest.Hold can be committed.
	isFrozen bool
	// suspect lists what the discovered damage may have made unrestorable, until its extent is recorded.
	suspect []manifest.LostRange
	// hasPendingDamage stops the position from a report of damage to the end of its verification.
	hasPendingDamage bool
	// affected is suspect for that damage.
	affected []manifest.LostRange
	// affectedHistory is suspect for the pending damage that the latest point does not need.
	affectedHistory []manifest.LostRange
	// suspensionCount counts the calls of Suspend, and resumedCount those that a later check has answered.
	suspensionCount, resumedCount uint64
	// pauseCount counts the calls of Pause that have not ended.
	pauseCount int
}

func (s positionState) isSuspended() bool { return s.suspensionCount > s.resumedCount }

func (s positionState) isStopped() bool {
	return s.isFrozen || s.hasPendingDamage || s.isSuspended() || s.pauseCount > 0
}

// Get returns the published txid and the latest restorable time.
func (p *Position) Get() (chain.Txid, chain.Time) {
	state, _ := p.advance()
	return state.txid, state.time
}

// Freeze stops the position until Unfreeze. suspect is left out of the restorable ranges meanwhile.
func (p *Position) Freeze(suspect []manifest.LostRange) {
	p.advance()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.state.isFrozen = true; suspect != nil {
		p.state.suspect = suspect
	}
}

// Unfreeze states that the manifest records all known damage. A manifest.Hold still stops the position.
func (p *Position) Unfreeze() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.state.isFrozen, p.state.suspect = false, nil
}

// Pause stops the position until resume is called. Unlike Freeze, it needs no verification to end.
func (p *Position) Pause() (resume func()) {
	p.advance()
	p.addPauses(1)
	return func() { p.addPauses(-1) }
}

func (p *Position) addPauses(count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.state.pauseCount += count
}

// SetPendingDamage stops the position while isPending is set. Both lists are left out of the restorable ranges.
func (p *Position) SetPendingDamage(isPending bool, affected, affectedHistory []manifest.LostRange) {
	p.advance()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.state.hasPendingDamage, p.state.affected, p.state.affectedHistory = isPending, slices.Clone(affected), slices.Clone(affectedHistory)
}

// ResumeHold stops the position where the pending damage of an earlier owner or process has stopped it.
func (p *Position) ResumeHold(txid chain.Txid, time chain.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.state.txid, p.state.time, p.state.hasPendingDamage = max(p.state.txid, txid), max(p.state.time, time), true
}

// Suspend stops the position, and withholds every confirmation of it, because any object may have been lost.
func (p *Position) Suspend() {
	p.advance() // An earlier owner or process may have reported the head.
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.state.suspensionCount++
}

// GetSuspension returns the argument for the Resume of a check that starts now.
func (p *Position) GetSuspension() (suspensionCount uint64, isSuspended bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.state.suspensionCount, p.state.isSuspended()
}

// Resume ends the first suspensionCount suspensions.
func (p *Position) Resume(suspensionCount uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.state.resumedCount = max(p.state.resumedCount, suspensionCount)
}

// advance returns the new state and the manifest that belongs to it.
func (p *Position) advance() (positionState, *manifest.Manifest) {
	head := p.Chain.FindHead(p.Chain.Committer.Manifest())
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// The manifest is read again under the mutex: a hold may have been committed, and Unfreeze called, since.
	state, m := &p.state, p.Chain.Committer.Manifest()
	if m.Hold != nil {
		state.txid, state.time = max(state.txid, m.Hold.Txid), max(state.time, m.Hold.Time)
	} else if !state.isStopped() {
		state.txid, state.time = max(state.txid, head.Position.Txid), max(state.time, head.ClosedTime)
	}
	return *state, m
}
