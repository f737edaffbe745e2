// Package pack defines the stored formats of a stream: packs, seals and the
// index that summarizes them. It does no I/O. The byte layouts are in
// docs/format/stream.md.
package pack

import (
	"cmp"
	"fmt"
	"math"
	"strings"

	"bilberry.dev/bilberry/internal/chain"
	"bilberry.dev/bilberry/internal/segment"
)

const idFormat = "%010d-%012d"

// ID is a pack's slot in its stream. Epochs, and sequences within one, start at 1.
type ID struct{ Epoch, Sequence uint64 }

// Compare orders slots by epoch and then by sequence.
func (id ID) Compare(other ID) int {
	return cmp.Or(cmp.Compare(id.Epoch, other.Epoch), cmp.Compare(id.Sequence, other.Sequence))
}

// Key returns the storage key of the slot. Keys sort as IDs do.
func (id ID) Key(stream chain.StreamID) string {
	return KeyPrefix(stream) + fmt.Sprintf(idFormat, id.Epoch, id.Sequence)
}

// KeyPrefix returns the prefix of the keys of all packs and seals of stream.
func KeyPrefix(stream chain.StreamID) string { return stream.KeyPrefix() + "packs/" }

// IndexKey returns the register key of the index of stream.
func IndexKey(stream chain.StreamID) string { return stream.KeyPrefix() + "index" }

// ParseKey is the inverse of ID.Key.
func ParseKey(stream chain.StreamID, key string) (id ID, ok bool) {
	_, err := fmt.Sscanf(strings.TrimPrefix(key, KeyPrefix(stream)), "%d-%d", &id.Epoch, &id.Sequence)
	return id, err == nil && id.Key(stream) == key
}

// Pack is the directory of one pack or seal.
type Pack struct {
	Stream chain.StreamID
	ID
	// ConfirmedSequence proves that the epoch's packs up to it were stored intact.
	ConfirmedSequence uint64
	Progress
	// Events are in log order for each tenant.
	Events []Event
	// SealedIndex is set only in a seal. It is the index at the end of the epoch.
	SealedIndex *Index
}

// Progress states how much of the epoch's log is shipped by a pack and its predecessors.
// Its maps are never modified, only replaced.
type Progress struct {
	// ClosedTime has no unshipped commit of an attached tenant at or before it, except as Lagging says.
	ClosedTime chain.Time
	// ScannedOffset has no unshipped log entry below it, except as Lagging says.
	ScannedOffset uint64
	Lagging       map[chain.TenantID]Lag
	// CopyOffsets is the log offset that each node is known to have fsynced.
	CopyOffsets map[string]uint64
}

// NoException is the Lag.ClosedTime of a tenant whose only unshipped entries
// are parts of a transaction that has not committed.
const NoException chain.Time = math.MaxInt64

// Lag is one tenant's exception from a Progress.
type Lag struct {
	// Offset is that of the tenant's first unshipped log entry.
	Offset uint64
	// ClosedTime is the upper bound of the tenant's closed time.
	ClosedTime chain.Time
}

// IsShipped reports whether the log entry of tenant at offset is shipped.
func (p *Progress) IsShipped(tenant chain.TenantID, offset uint64) bool {
	if lag, ok := p.Lagging[tenant]; ok {
		return offset < lag.Offset
	}
	return offset < p.ScannedOffset
}

func (p *Progress) computeShippedOffset() uint64 {
	offset := p.ScannedOffset
	for _, lag := range p.Lagging {
		offset = min(offset, lag.Offset)
	}
	return offset
}

// EventKind is the type of an Event.
type EventKind byte

// The kinds of Event.
const (
	EventPiece EventKind = iota + 1
	EventAttach
	EventDetach
)

// Event is one change to a tenant.
type Event struct {
	Kind           EventKind
	Tenant         chain.TenantID
	OwnershipEpoch uint64
	// Head is the tenant's position after the event.
	Head chain.Position

	ClosedTime chain.Time // EventDetach
	FirstTxid  chain.Txid // EventPiece
	Location              // EventPiece
}

// Location is a byte range of a pack, or else a segment with objects of its own.
type Location struct {
	Offset, Length int64
	Segment        *segment.Ref
}

// Size returns the number of stored bytes.
func (l Location) Size() int64 {
	if l.Segment != nil {
		return l.Segment.StoredBytes()
	}
	return l.Length
}
