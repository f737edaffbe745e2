// Package pins keeps the points of a tenant from which forks start, until those have an intact snapshot.
package pins

import (
	"context"
	"slices"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/backup/commit"
	"bilberry.dev/bilberry/internal/backup/compaction"
	"bilberry.dev/bilberry/internal/backup/resources"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// Keeper adds and releases the pins of one source tenant.
type Keeper struct {
	Tenant    *resources.Tenant
	Committer *commit.Committer
	Compactor *compaction.Compactor
	// GetRetention returns the tenant's retention period, or zero if it is unknown.
	GetRetention func(*manifest.Manifest) time.Duration

	// requested has a *manifest.Pin key for each running call of Pin.
	requested sync.Map
}

// Pin keeps position, which must be published, restorable until the tenant fork
// has its own snapshot. It returns the parent link for the fork's first generation.
func (k *Keeper) Pin(
	ctx context.Context, fork chain.TenantID, position chain.Position,
) (parent manifest.Parent, err error) {
	pin := manifest.Pin{Fork: fork, Txid: position.Txid, CreatedAt: k.Tenant.Clock.Now()}
	k.requested.Store(&pin, nil)
	defer k.requested.Delete(&pin)
	var tailSegment *segment.Ref
	if k.Compactor.TailLock.TryAcquire() {
		defer k.Compactor.TailLock.Release()
		if tailSegment, err = k.Compactor.WriteLongTail(ctx, position.Txid); err != nil {
			k.Tenant.NewLogger().Warn("compaction before a fork failed, so the fork reads packs", "error", err)
		}
	}
	err = k.Committer.Update(ctx, func(m *manifest.Manifest) (err error) {
		if parent, err = k.FindParent(ctx, m, position); err != nil {
			return err
		}
		if addPin(m, pin) {
			k.addRequestedPins(m)
		}
		if tailSegment != nil && tailSegment.FirstTxid == m.Compacted.Txid+1 {
			return compaction.AppendSegment(m, *tailSegment)
		}
		return nil
	})
	return parent, err
}

// addPin reports whether m lacked pin.
func addPin(m *manifest.Manifest, pin manifest.Pin) bool {
	if slices.ContainsFunc(m.Pins, func(other manifest.Pin) bool { return other.Fork == pin.Fork && other.Txid == pin.Txid }) {
		return false
	}
	m.Pins = append(m.Pins, pin)
	return true
}

// addRequestedPins lets one manifest write serve every waiting call of Pin.
func (k *Keeper) addRequestedPins(m *manifest.Manifest) {
	for key := range k.requested.Range {
		if pin := key.(*manifest.Pin); pin.Txid >= m.OldestBase().Txid {
			addPin(m, *pin)
		}
	}
}

// FindParent returns the parent link of a fork at position of m, without pinning it.
func (k *Keeper) FindParent(ctx context.Context, m *manifest.Manifest, position chain.Position) (manifest.Parent, error) {
	generations, txid := m.Generations, position.Txid
	for index := len(m.Archives) - 1; ; index-- {
		for _, generation := range slices.Backward(generations) {
			if generation.Base.Txid <= txid {
				return m.NewParent(generation.ID, position), nil
			}
		}
		if index < 0 {
			return manifest.Parent{}, failure.Errorf(
				failure.PointExpired, "txid %d of tenant %q is no longer retained", txid, m.Name,
			)
		}
		if m.Archives[index].Base.Txid <= txid {
			var err error
			if generations, err = catalog.ReadArchive(ctx, k.Tenant.Store, m.Archives[index]); err != nil {
				return manifest.Parent{}, err
			}
		}
	}
}
