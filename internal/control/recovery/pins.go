package recovery

import (
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// planPins gives each source the pins that its forks need, which a copy may have caught after their release.
// It removes those of points that cannot return, and the pins and quota slots of absent forks.
func (r *recovery) planPins() {
	for _, t := range r.tenants {
		m := t.next
		if m == nil {
			continue
		}
		pinCount := len(m.Pins)
		m.Pins = slices.DeleteFunc(m.Pins, func(pin manifest.Pin) bool {
			return pin.Txid > t.getLastKnownTxid() || !pin.IsMark() && r.isForkAbsent(pin.Fork)
		})
		if len(m.Pins) < pinCount {
			m.ReleaseHeldObjects(r.now)
		}
		m.ForkSlots = slices.DeleteFunc(m.ForkSlots, func(slot manifest.ForkSlot) bool { return r.isForkAbsent(slot.Fork) })
	}
	for _, fork := range r.tenants {
		if fork.next == nil {
			continue
		}
		parent, isDependent := fork.next.FindNeededParent()
		if !isDependent || !r.canRestore(parent) && !r.isUnreached(parent) {
			continue
		}
		if source := r.tenants[parent.Tenant].next; !source.HasPin(fork.id, parent.Txid) {
			source.Pins = append(source.Pins, manifest.Pin{
				Fork: fork.id, Txid: parent.Txid, CreatedAt: fork.next.CreatedAt, IsForkCreated: true,
				IsShared: fork.next.IsShared() || source.IsBeforeHistory(parent.Txid),
			})
		}
	}
}

// isForkAbsent reports whether the store has no object of the fork id, or only a fence. No node that could
// finish its creation uses this store. A fork whose manifest is damaged or missing beside other objects may return.
func (r *recovery) isForkAbsent(id chain.TenantID) bool {
	fork := r.tenants[id]
	return fork == nil || fork.original != nil && fork.next == nil
}

// isUnreached reports whether parent is in the unreachedHistory of its tenant.
func (r *recovery) isUnreached(parent manifest.Parent) bool {
	source := r.tenants[parent.Tenant]
	return source != nil && source.next != nil && source.next.Compacted.Txid < parent.Txid && parent.Txid <= source.getLastKnownTxid()
}
