package manifest

import (
	"cmp"
	"fmt"
)

// Version orders the committed manifests of a tenant. The revision alone does not: after
// a rollback, a replaced writer can count up from a revision that its successor has passed.
type Version struct {
	Incarnation
	Revision uint64 `json:"revision"`
}

// GetVersion returns the Version of m, which its register holds at revision.
func (m *Manifest) GetVersion(revision uint64) Version {
	version := Version{Incarnation: Incarnation{OwnershipEpoch: m.Owner.Epoch}, Revision: revision}
	if m.Writer.OwnershipEpoch == m.Owner.Epoch {
		version.StreamEpoch = m.Writer.StreamEpoch
	}
	return version
}

// Compare returns a negative number if v precedes other, and zero if they are equal.
func (v Version) Compare(other Version) int {
	return cmp.Or(cmp.Compare(v.OwnershipEpoch, other.OwnershipEpoch), cmp.Compare(v.StreamEpoch, other.StreamEpoch),
		cmp.Compare(v.Revision, other.Revision))
}

func (v Version) String() string {
	return fmt.Sprintf("revision %d of ownership epoch %d", v.Revision, v.OwnershipEpoch)
}

// SetWriter precedes every write of m by an owner. It fences the incarnations before writer.
func (m *Manifest) SetWriter(writer Incarnation) {
	m.Writer, m.IsWitnessed = writer, true
}
