package manifest

// State is the stage of a tenant's life that its manifest records.
type State int

const (
	// Live is a tenant that serves requests.
	Live State = iota
	// Deleted is a tenant that stays restorable until its retention ends.
	Deleted
	// Expired is the tombstone of a tenant whose retention has ended. Only it shows that the data is not needed.
	Expired
	// Fence is a tombstone in place of an absent manifest. It stops a delayed creation, and says nothing about the data.
	Fence
)

// GetState returns the State of m.
func (m *Manifest) GetState() State {
	switch {
	case m.ExpiredAt != 0 && m.Owner.Stream.Node == "":
		return Fence
	case m.ExpiredAt != 0:
		return Expired
	case m.DeletedAt != 0:
		return Deleted
	}
	return Live
}

// IsDeleted reports whether the State is not Live.
func (m *Manifest) IsDeleted() bool { return m.GetState() != Live }

// IsTombstone reports whether the State is Expired or Fence, so that m has no generations. That justifies no deletion.
func (m *Manifest) IsTombstone() bool { return m.ExpiredAt != 0 }
