package backup

import (
	"context"
	"errors"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// A tenant is unrepairable while it has no usable local files and its backup cannot
// rebuild them. Its loss is listed, and its position holds in case the files or the
// damaged object return: a later commit or verification then repairs the chain.

// ReportOpenDamage is ReportRestoreDamage for a database that its backup could not rebuild.
func (t *Tenant) ReportOpenDamage() {
	if !t.Manifest().IsUnrepairable() {
		t.ReportRestoreDamage()
	}
}

// RetryRepair verifies an unrepairable tenant, whose database may have returned or whose loss may not be listed yet.
func (t *Tenant) RetryRepair() {
	if t.Manifest().IsUnrepairable() {
		t.RequestVerification()
	}
}

// findOpenDamage returns the damage that kept commitGeneration from opening the database, or nil.
func findOpenDamage(err error) *failure.Error {
	// A Source may have wrapped the damage in another code.
	for ; err != nil; err = errors.Unwrap(err) {
		if failure.IsDamage(err) {
			return failure.From(err)
		}
	}
	return nil
}

// recordLoss records marks and the damaged packs without starting a generation. The pieces
// after the last snapshot's first gap stay uncompacted, since they have no other copy.
func (t *Tenant) recordLoss(ctx context.Context, marks []manifest.Damage) error {
	_, latest := splitAtLatestSnapshot(t.Manifest())
	if err := t.compactTail(ctx, latest.Generations[0].Base.Txid, t.recordGap); err != nil {
		return err
	}
	head, _ := t.StoredHead()
	if err := t.compactTail(ctx, head.Txid, returnDamage); failure.IsDamage(err) {
		m, cause := t.Manifest(), failure.From(err)
		marks = append(marks, manifest.Damage{
			Key: cause.Key, Code: cause.Code, Kind: manifest.KindPack, Generation: m.CurrentGeneration().ID,
			Range: chain.Range{FromTxid: m.Compacted.Txid + 1, FromTime: m.Compacted.Time + 1, ToTxid: head.Txid, ToTime: head.Time},
		})
	} else if err != nil {
		return err
	}
	return t.Update(ctx, func(m *manifest.Manifest) error { return t.markUnrepairable(ctx, m, marks) })
}

// cancelSnapshot ends a pending snapshot that has no source, and lets verification find the damage.
func (t *Tenant) cancelSnapshot(ctx context.Context, generationID string, marks []manifest.Damage) error {
	t.setPositionHeld(true)
	defer t.RequestVerification()
	return t.Update(ctx, func(m *manifest.Manifest) error {
		if !m.IsSnapshotPending(generationID) {
			return nil
		}
		m.FindGeneration(generationID).Superseded = true
		return t.markUnrepairable(ctx, m, marks)
	})
}

func (t *Tenant) markUnrepairable(ctx context.Context, m *manifest.Manifest, marks []manifest.Damage) error {
	head, closed := t.getStoredHead(m)
	m.Hold = &manifest.Hold{Txid: head.Txid, Time: closed}
	return t.recordDamage(ctx, m, marks)
}

// hasRegainedDatabase reports whether an unrepairable tenant has committed again.
func (t *Tenant) hasRegainedDatabase(m *manifest.Manifest) bool {
	if !m.IsUnrepairable() {
		return false
	}
	head, _ := t.getStoredHead(m)
	return head.Txid > m.Hold.Txid
}

// isTailLost reports whether recordLoss has marked the transaction after m.Compacted.
func isTailLost(m *manifest.Manifest) bool {
	return m.IsUnrepairable() && slices.ContainsFunc(m.Damaged, func(damage manifest.Damage) bool { return damage.Range.FromTxid == m.Compacted.Txid+1 })
}
