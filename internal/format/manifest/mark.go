package manifest

import (
	"cmp"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
)

// MaxMarkCount bounds the size of a manifest, in which each mark may hold a generation.
const MaxMarkCount = 100

// Mark makes a Pin a named point of its tenant. Such a pin is shared and has no fork. It needs format 5.
type Mark struct {
	Name      string         `json:"name"`
	Position  chain.Position `json:"position"`
	CreatedAt chain.Time     `json:"created_at"`
	// Lifetime starts at Pin.CreatedAt, which an extension advances. It is zero if the mark never expires.
	Lifetime time.Duration `json:"lifetime,omitempty"`
	// IsOwnerRemovable is set while only owner tokens have asked for the mark.
	IsOwnerRemovable bool `json:"owner_removable,omitempty"`
}

// IsMark reports whether the pin belongs to a mark instead of a fork.
func (p Pin) IsMark() bool { return p.Mark.Name != "" }

// GetMarkExpiry returns the time at which the pin's mark expires, or zero if it never does.
func (p Pin) GetMarkExpiry() chain.Time {
	if p.Mark.Lifetime == 0 {
		return 0
	}
	return p.CreatedAt.Add(p.Mark.Lifetime)
}

// ListForkPins returns the pins that are not marks.
func (m *Manifest) ListForkPins() []Pin { return slices.DeleteFunc(slices.Clone(m.Pins), Pin.IsMark) }

// ListMarks returns the pins of marks, ordered by txid and name.
func (m *Manifest) ListMarks() (marks []Pin) {
	for _, pin := range m.Pins {
		if pin.IsMark() {
			marks = append(marks, pin)
		}
	}
	slices.SortFunc(marks, func(a, b Pin) int { return cmp.Or(cmp.Compare(a.Txid, b.Txid), cmp.Compare(a.Mark.Name, b.Mark.Name)) })
	return marks
}

func (m *Manifest) findMarkIndex(name string) int {
	return slices.IndexFunc(m.Pins, func(pin Pin) bool { return pin.IsMark() && pin.Mark.Name == name })
}

// FindMark returns the pin of the mark name, or failure.NotFound.
func (m *Manifest) FindMark(name string) (Pin, error) {
	if index := m.findMarkIndex(name); index >= 0 {
		return m.Pins[index], nil
	}
	return Pin{}, failure.Errorf(failure.NotFound, "tenant %q has no mark %.140q; it may have expired or been deleted", m.Name, name)
}

// FindMarkAt returns the pin of any mark of txid.
func (m *Manifest) FindMarkAt(txid chain.Txid) (Pin, bool) {
	if index := slices.IndexFunc(m.Pins, func(pin Pin) bool { return pin.IsMark() && pin.Txid == txid }); index >= 0 {
		return m.Pins[index], true
	}
	return Pin{}, false
}

// IsHeldForMark reports whether txid precedes the history of m, and a mark keeps it in Held.
func (m *Manifest) IsHeldForMark(txid chain.Txid) bool {
	if !m.IsBeforeHistory(txid) {
		return false
	}
	_, isMarked := m.FindMarkAt(txid)
	return isMarked
}

// CanPin reports whether m still references the objects of txid.
func (m *Manifest) CanPin(txid chain.Txid) bool {
	return !m.IsBeforeHistory(txid) || m.IsHeldForMark(txid)
}

// IsPinDamaged reports whether known damage lies on the path to the txid of pin.
func (m *Manifest) IsPinDamaged(pin Pin) bool {
	if m.IsBeforeHistory(pin.Txid) {
		start, hasPath := m.findHeldPathStart(pin.Txid, m.isHeldSnapshotDamaged)
		return !hasPath || pin.IsPathDamaged && (!pin.IsMark() || start.Snapshot == nil)
	}
	_, isLost := m.FindLostRange(pin.Txid)
	return isLost
}

// ResolveMark returns point with the txid of its mark, if it has one.
func (m *Manifest) ResolveMark(point chain.Point) (chain.Point, error) {
	if point.Mark == "" {
		return point, nil
	}
	pin, err := m.FindMark(point.Mark)
	if err != nil {
		return point, err
	}
	return chain.AtTxid(pin.Txid), nil
}

// CheckMarkLimit refuses a mark with name that would exceed MaxMarkCount.
func (m *Manifest) CheckMarkLimit(name string) error {
	if m.findMarkIndex(name) < 0 && len(m.ListMarks()) >= MaxMarkCount {
		return failure.Errorf(failure.Conflict, "tenant %q has %d marks, which is the limit; delete one first", m.Name, MaxMarkCount)
	}
	return nil
}

// AddMark pins the position of mark, and returns the pin. A mark never moves: if
// its name exists at the same txid, AddMark only postpones the expiry.
func (m *Manifest) AddMark(mark Mark) (Pin, error) {
	pin := Pin{Txid: mark.Position.Txid, CreatedAt: mark.CreatedAt, IsShared: true, Mark: mark}
	if index := m.findMarkIndex(mark.Name); index >= 0 {
		existing := &m.Pins[index]
		if existing.Txid != pin.Txid {
			return Pin{}, failure.Errorf(failure.Conflict, "tenant %q already has the mark %q at txid %d, expected txid %d or another name",
				m.Name, mark.Name, existing.Txid, pin.Txid)
		}
		if expiry := existing.GetMarkExpiry(); expiry != 0 && (mark.Lifetime == 0 || pin.GetMarkExpiry() > expiry) {
			existing.CreatedAt, existing.Mark.Lifetime = pin.CreatedAt, mark.Lifetime
		}
		existing.Mark.IsOwnerRemovable = existing.Mark.IsOwnerRemovable && mark.IsOwnerRemovable
		return *existing, nil
	}
	if err := m.CheckMarkLimit(mark.Name); err != nil {
		return Pin{}, err
	}
	if !m.CanPin(pin.Txid) {
		return Pin{}, failure.Errorf(failure.PointExpired, "txid %d of tenant %q is no longer retained", pin.Txid, m.Name)
	}
	if lost, isLost := m.FindLostRange(pin.Txid); isLost {
		return Pin{}, lost.Err()
	}
	other, _ := m.FindMarkAt(pin.Txid)
	pin.IsPathDamaged = other.IsPathDamaged
	m.Pins = append(m.Pins, pin)
	return pin, nil
}
