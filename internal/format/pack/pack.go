package pack

import (
	"cmp"
	"fmt"
	"math"
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/segment"
)

const idFormat = "%010d-%012d"

// ID is a pack's slot in its stream. Epochs, and sequences within one, start at 1.
type ID struct {
	Epoch    uint64 `json:"epoch"`
	Sequence uint64 `json:"sequence"`
}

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

// AbandonmentKey returns the key of the object that records an abandonment outside the index.
func AbandonmentKey(stream chain.StreamID) string { return stream.KeyPrefix() + "abandoned" }

// CollectionKey returns the key of the object that records a collection of packs out of their order.
func CollectionKey(stream chain.StreamID) string { return stream.KeyPrefix() + "collected" }

// ParseKey is the inverse of ID.Key.
func ParseKey(stream chain.StreamID, key string) (id ID, ok bool) {
	_, err := fmt.Sscanf(strings.TrimPrefix(key, KeyPrefix(stream)), "%d-%d", &id.Epoch, &id.Sequence)
	return id, err == nil && id.Key(stream) == key
}

// Pack is the directory of one pack or seal.
type Pack struct {
	Stream chain.StreamID `json:"stream"`
	ID
	// ConfirmedSequence proves that the epoch's packs up to it were stored intact.
	ConfirmedSequence uint64 `json:"confirmed_sequence"`
	Progress
	// Events are in log order for each tenant.
	Events []Event `json:"events,omitempty"`
	// Times has every range that the tenants' manifests may lack, so that a later pack replaces a lost one.
	Times *Times `json:"times,omitzero"`
	// Announcements needs Times.
	Announcements Announcements `json:"announcements,omitempty"`
	// SealedIndex is set only in a seal. It is the index at the end of the epoch.
	SealedIndex *Index `json:"sealed_index,omitzero"`
}

// Progress states how much of the epoch's log is shipped by a pack and its predecessors.
// Its maps are never modified, only replaced.
type Progress struct {
	// ClosedTime has no unshipped commit of an attached tenant at or before it, except as Lagging says.
	ClosedTime chain.Time `json:"closed_time"`
	// ScannedOffset has no unshipped log entry below it, except as Lagging says.
	ScannedOffset uint64                 `json:"scanned_offset"`
	Lagging       map[chain.TenantID]Lag `json:"lagging,omitempty"`
	// CopyOffsets is the log offset that each node is known to have fsynced.
	CopyOffsets map[string]uint64 `json:"copy_offsets,omitempty"`
}

// NoException is the Lag.ClosedTime of a tenant whose only unshipped entries
// are parts of a transaction that has not committed.
const NoException chain.Time = math.MaxInt64

// Lag is one tenant's exception from a Progress.
type Lag struct {
	// Offset is that of the tenant's first unshipped log entry.
	Offset uint64 `json:"offset"`
	// ClosedTime is the upper bound of the tenant's closed time.
	ClosedTime chain.Time `json:"closed_time"`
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

var eventKindNames = map[EventKind]string{EventPiece: "piece", EventAttach: "attach", EventDetach: "detach"}

// MarshalText is for display.
func (k EventKind) MarshalText() ([]byte, error) { return []byte(eventKindNames[k]), nil }

// Event is one change to a tenant.
type Event struct {
	Kind           EventKind      `json:"kind"`
	Tenant         chain.TenantID `json:"tenant"`
	OwnershipEpoch uint64         `json:"ownership_epoch"`
	// Head is the tenant's position after the event.
	Head chain.Position `json:"head"`

	ClosedTime chain.Time `json:"closed_time,omitzero"` // EventDetach
	FirstTxid  chain.Txid `json:"first_txid,omitzero"`  // EventPiece
	Location              // EventPiece
}

// Location is a byte range of a pack, or else a segment with objects of its own.
type Location struct {
	Offset  int64        `json:"offset"`
	Length  int64        `json:"length"`
	Segment *segment.Ref `json:"segment,omitzero"`
}

// Size returns the number of stored bytes.
func (l Location) Size() int64 {
	if l.Segment != nil {
		return l.Segment.StoredBytes()
	}
	return l.Length
}
