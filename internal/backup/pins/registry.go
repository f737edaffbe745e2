// Package pins keeps the points of a tenant from which forks start, until those have an intact snapshot or expire.
// A mark is a pin with a name and an expiry of its own.
package pins

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/backup/commit"
	"bilberry.dev/bilberry/internal/backup/resources"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// SourceNotifier reaches the owner of a tenant's source, or of its fork.
type SourceNotifier interface {
	// RequestPinCheck has the owner of source call Registry.RequestCheck. It ignores a failure.
	RequestPinCheck(ctx context.Context, source chain.TenantID)
	// SendDamageReport tells the owner of fork that the objects at keys are damaged.
	SendDamageReport(ctx context.Context, fork chain.TenantID, keys []string) error
}

// Registry adds and releases the pins of one source tenant.
type Registry struct {
	Tenant    *resources.Tenant
	Committer *commit.Committer
	// GetRetention returns the tenant's retention period, or zero if it is unknown.
	GetRetention func(*manifest.Manifest) time.Duration
	// NodeRetention is the node's setting, which a fork gets if it is longer than its source's retention.
	NodeRetention time.Duration
	Notifier      SourceNotifier

	quota forkQuota
	// requested maps the *manifest.Pin of each running call of AddPin to its onCommit.
	requested sync.Map
	// lastCheck is the chain.Time at which the last completed ReleasePins began.
	lastCheck atomic.Int64
	// isCheckRequested makes every pin due.
	isCheckRequested atomic.Bool
}

// errPinned ends an Update whose pin an earlier one has written.
var errPinned = errors.New("the manifest has the pin")

// AddPin keeps the txid of pin, which must be published, restorable for its fork. It is idempotent.
// It may call onCommit once both copies of the manifest have the pin, and returns once the witness has it too.
func (r *Registry) AddPin(ctx context.Context, pin manifest.Pin, onCommit func()) error {
	if r.Committer.Manifest().HasPin(pin.Fork, pin.Txid) {
		return nil
	}
	pin.CreatedAt = r.Tenant.Clock.Now()
	r.requested.Store(&pin, onCommit)
	defer r.requested.Delete(&pin)
	err := r.Committer.UpdateAndReport(ctx, func(m *manifest.Manifest) error {
		if m.HasPin(pin.Fork, pin.Txid) {
			return errPinned
		}
		if !m.CanPin(pin.Txid) {
			return newExpiredError(m, pin.Txid)
		}
		r.addRequestedPins(m)
		r.quota.storeSlots(m)
		return nil
	}, r.reportCommittedPins)
	if errors.Is(err, errPinned) {
		return nil
	}
	return err
}

func (r *Registry) reportCommittedPins(m *manifest.Manifest) {
	for key, onCommit := range r.requested.Range {
		if pin := key.(*manifest.Pin); m.HasPin(pin.Fork, pin.Txid) {
			onCommit.(func())()
		}
	}
}

func newExpiredError(m *manifest.Manifest, txid chain.Txid) error {
	return failure.Errorf(failure.PointExpired, "txid %d of tenant %q is no longer retained", txid, m.Name)
}

// addRequestedPins lets one manifest write serve every waiting call of Pin.
func (r *Registry) addRequestedPins(m *manifest.Manifest) {
	for key := range r.requested.Range {
		if pin := key.(*manifest.Pin); m.CanPin(pin.Txid) && !m.HasPin(pin.Fork, pin.Txid) {
			m.Pins = append(m.Pins, *pin)
		}
	}
}

// FindParent returns the parent link of a fork at position of m, without pinning it.
func (r *Registry) FindParent(
	ctx context.Context, m *manifest.Manifest, position chain.Position,
) (manifest.Parent, error) {
	if m.IsHeldForMark(position.Txid) {
		m = m.SelectHistoryOf(position.Txid)
	}
	generations, txid := m.Generations, position.Txid
	for index := len(m.Archives) - 1; ; index-- {
		for _, generation := range slices.Backward(generations) {
			if generation.Base.Txid <= txid {
				return m.NewParent(generation.ID, position), nil
			}
		}
		if index < 0 {
			return manifest.Parent{}, newExpiredError(m, txid)
		}
		if m.Archives[index].Base.Txid <= txid {
			var err error
			if generations, err = catalog.ReadArchive(ctx, r.Tenant.Store, m.Archives[index]); err != nil {
				return manifest.Parent{}, err
			}
		}
	}
}
