package backup

import (
	"context"

	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// Status is the state of a tenant's backup.
type Status struct {
	// BackupTxid is the published position, and BackupTime the latest restorable time.
	BackupTxid chain.Txid
	BackupTime chain.Time
	Generation string
	Restorable []chain.Range
	Lost       []chain.Range
	// VerifiedAt is zero before the first restore verification.
	VerifiedAt chain.Time
	// Protected is false from the discovery of damage until the repair's snapshot is committed.
	Protected bool
	// SnapshotPendingSince is the creation time of the oldest generation whose snapshot is pending, or zero.
	SnapshotPendingSince chain.Time
}

// publishedPosition is the highest position that was reported.
type publishedPosition struct {
	txid chain.Txid
	time chain.Time
	// isHeld stops the position before a manifest.Hold with its value is committed.
	isHeld bool
}

// BackupTxid returns the published position, which never decreases. It does no I/O.
func (t *Tenant) BackupTxid() chain.Txid { return t.advancePosition().txid }

// Status returns the state of the backup. It does no I/O.
func (t *Tenant) Status() Status {
	position, m := t.advancePosition(), t.Manifest()
	status := Status{
		BackupTxid: position.txid, BackupTime: position.time, Protected: !position.isHeld,
		Restorable: verify.ListRestorableRanges(m, position.txid, position.time),
		VerifiedAt: m.Verification.VerifiedAt,
	}
	if _, isLost := m.FindLostRange(position.txid); isLost {
		status.Protected = false
	}
	for _, lost := range m.Lost {
		if lost.ToTxid >= m.Horizon.Txid {
			status.Lost = append(status.Lost, lost.Range)
		}
	}
	for _, generation := range m.Generations {
		if status.Generation = generation.ID; generation.IsPending() && status.SnapshotPendingSince == 0 {
			status.SnapshotPendingSince = generation.CreatedAt
		}
	}
	return status
}

// ListGenerations returns every retained generation with its segments, oldest first. Callers must not modify them.
func (t *Tenant) ListGenerations(ctx context.Context) ([]manifest.Generation, error) {
	generations, err := catalog.ReadGenerations(ctx, t.service.options.Store, t.Manifest())
	t.reportIfDamage(err)
	return generations, err
}

// StoredHead returns the last position that is in the store, whether or not the chain to it is
// intact, and the time through which that is every commit. The published position never exceeds it.
func (t *Tenant) StoredHead() (head chain.Position, closed chain.Time) {
	return t.getStoredHead(t.Manifest())
}

func (t *Tenant) getStoredHead(m *manifest.Manifest) (head chain.Position, closed chain.Time) {
	head, closed = m.Owner.Start, m.Owner.ClosedTime
	if published, publishedClosed, ok := t.service.options.Stream.Published(t.id); ok && published.Txid >= head.Txid {
		head, closed = published, max(closed, publishedClosed)
	}
	if m.Compacted.Txid > head.Txid {
		head = m.Compacted
	}
	return head, max(closed, head.Time-1)
}

func (t *Tenant) advancePosition() publishedPosition {
	head, closed := t.getStoredHead(t.Manifest())
	t.mutex.Lock()
	defer t.mutex.Unlock()
	position, hold := &t.position, t.Manifest().Hold
	if hold != nil {
		position.txid, position.time = max(position.txid, hold.Txid), max(position.time, hold.Time)
	} else if !position.isHeld {
		position.txid, position.time = max(position.txid, head.Txid), max(position.time, closed)
	}
	return publishedPosition{txid: position.txid, time: position.time, isHeld: position.isHeld || hold != nil}
}

func (t *Tenant) setPositionHeld(isHeld bool) {
	t.advancePosition()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.position.isHeld = isHeld
}
