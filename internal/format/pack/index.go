package pack

import (
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
)

// State is the phase of a stream's current epoch.
type State byte

// An epoch passes through the first three states in order. A sealed stream is
// then either opened in the next epoch or abandoned permanently.
const (
	StateOpen State = iota + 1
	StateRecovering
	StateSealed
	StateAbandoned
)

var stateNames = map[State]string{
	StateOpen: "open", StateRecovering: "recovering", StateSealed: "sealed", StateAbandoned: "abandoned",
}

func (s State) String() string { return stateNames[s] }

// MarshalText is for display. No stored format uses the JSON form of this package's types.
func (s State) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// Index is the result of applying all of a stream's packs up to Mark, less
// the pieces that are compacted.
type Index struct {
	State State  `json:"state"`
	Epoch uint64 `json:"epoch"`
	// WriterID is a random number that identifies the writer of Epoch. It is zero in a rebuilt index.
	WriterID uint64   `json:"writer_id"`
	Replicas []string `json:"replicas,omitempty"`
	// Mark is the sequence of the last applied pack of Epoch.
	Mark uint64 `json:"mark"`
	Progress
	// ShippedOffset has no unshipped entry of any tenant below it. It derives from Progress.
	ShippedOffset uint64                    `json:"shipped_offset"`
	Tenants       map[chain.TenantID]Tenant `json:"tenants,omitempty"`
	// Seals holds the slot of each sealed epoch's seal, in order.
	Seals []ID `json:"seals,omitempty"`
	// Runs holds, in order, every slot that may contain a pack that is not deleted yet.
	Runs []Run `json:"runs,omitempty"`
	// Losses is in epoch order, and is kept for the life of the stream. It is never modified, only replaced.
	Losses []Loss `json:"losses,omitempty"`
	// Removals is kept like Losses.
	Removals []Removal `json:"removals,omitempty"`
	// Times is not nil from the first pack of format 5 on.
	Times *Times `json:"times,omitzero"`

	// skippedPack is the last slot that Apply passed over.
	skippedPack ID
}

// Tenant is a tenant's latest attachment to the stream, and the earlier ones that still have pieces.
type Tenant struct {
	Attachment
	// Former is ordered oldest first. It is never modified, only replaced.
	Former []Attachment `json:"former,omitempty"`
}

// SkippedEpoch is the ownership epoch of a former attachment that holds pieces which compaction
// has skipped. No owner has it. The attachment's Head has only a txid and a time.
const SkippedEpoch = 0

// Attachment holds a tenant's transactions under one ownership epoch.
type Attachment struct {
	OwnershipEpoch uint64         `json:"ownership_epoch"`
	Attached       bool           `json:"attached"`
	Head           chain.Position `json:"head"`
	// IsInterrupted is set from a loss until the next attach event: transactions after Head may be lost.
	IsInterrupted bool `json:"is_interrupted,omitzero"`
	// DetachedTime is the closed time if the attachment is detached or interrupted.
	DetachedTime chain.Time `json:"detached_time,omitzero"`
	// Pieces are contiguous and end at Head.
	Pieces []Piece `json:"pieces,omitempty"`
	// PieceBytes is the total size of Pieces.
	PieceBytes int64 `json:"piece_bytes"`
}

// Piece is a run of whole transactions of one tenant.
type Piece struct {
	FirstTxid chain.Txid `json:"first_txid"`
	LastTxid  chain.Txid `json:"last_txid"`
	LastTime  chain.Time `json:"last_time"`
	// Pack holds the bytes. It is zero if Segment does.
	Pack ID `json:"pack,omitzero"`
	Location
}

// Clone returns a copy that later calls on x do not affect, and vice versa.
// Its cost depends on the number of tenants, not of pieces.
func (x *Index) Clone() Index {
	clone := *x
	clone.Seals, clone.Runs = slices.Clip(x.Seals), slices.Clone(x.Runs)
	clone.Tenants = make(map[chain.TenantID]Tenant, len(x.Tenants))
	for id, tenant := range x.Tenants {
		tenant.Pieces = slices.Clip(tenant.Pieces)
		clone.Tenants[id] = tenant
	}
	return clone
}

// IsSealed reports whether the index records the seal of epoch.
func (x *Index) IsSealed(epoch uint64) bool {
	return x.Epoch > epoch || x.Epoch == epoch && x.State >= StateSealed
}

// GetClosedTime returns the closed time of the tenant's latest attachment, or zero for an unknown tenant.
func (x *Index) GetClosedTime(id chain.TenantID) chain.Time {
	if tenant := x.Tenants[id]; !tenant.Attached || tenant.IsInterrupted {
		return tenant.DetachedTime
	}
	if lag, ok := x.Lagging[id]; ok {
		return min(x.ClosedTime, lag.ClosedTime)
	}
	return x.ClosedTime
}

// OpenEpoch starts the next epoch, with an empty log and the same tenants.
func (x *Index) OpenEpoch(writerID uint64, replicas []string) {
	x.State, x.WriterID, x.Replicas = StateOpen, writerID, slices.Clone(replicas)
	x.Epoch++
	x.Mark, x.ShippedOffset, x.Progress = 0, 0, Progress{ClosedTime: x.ClosedTime}
}

// Apply advances the index by next, a pack of its epoch above its mark. If
// packs are skipped, the transactions that a tenant then lacks become a piece
// that refers to the skipped slot, so that reading them fails and names it.
func (x *Index) Apply(next *Pack) {
	x.addRun(x.Mark+1, next.Sequence)
	x.applyContent(next)
}

// ApplySeal ends the epoch with seal. The voidCount slots after it may receive
// packs of the fenced writer.
func (x *Index) ApplySeal(seal *Pack, voidCount uint64) {
	x.addRun(x.Mark+1, seal.Sequence+voidCount)
	x.applyContent(seal)
	x.State, x.Seals = StateSealed, append(x.Seals, seal.ID)
}

// Attach applies an attach event that is in no pack.
func (x *Index) Attach(id chain.TenantID, ownershipEpoch uint64, head chain.Position) {
	x.applyEvent(ID{}, Event{Kind: EventAttach, Tenant: id, OwnershipEpoch: ownershipEpoch, Head: head})
}

func (x *Index) applyContent(next *Pack) {
	if next.Sequence > x.Mark+1 {
		x.skippedPack = ID{Epoch: x.Epoch, Sequence: next.Sequence - 1}
	}
	for _, event := range next.Events {
		x.applyEvent(next.ID, event)
	}
	closedTime := max(x.ClosedTime, next.ClosedTime)
	x.Mark, x.Progress, x.ShippedOffset = next.Sequence, next.Progress, next.computeShippedOffset()
	x.ClosedTime, x.Times = closedTime, x.Times.applyPack(next.Times)
}

func (x *Index) applyEvent(source ID, event Event) {
	if x.Tenants == nil {
		x.Tenants = map[chain.TenantID]Tenant{}
	}
	tenant, found := x.Tenants[event.Tenant]
	if !found || tenant.OwnershipEpoch != event.OwnershipEpoch || event.Kind == EventAttach && event.Head.Txid != tenant.Head.Txid {
		tenant.retireAttachment(x.GetClosedTime(event.Tenant))
		tenant.OwnershipEpoch = event.OwnershipEpoch
	} else {
		tenant.fillGap(event, x.skippedPack)
	}
	if event.Kind == EventPiece {
		piece := Piece{FirstTxid: event.FirstTxid, LastTxid: event.Head.Txid, LastTime: event.Head.Time, Location: event.Location}
		if event.Segment == nil {
			piece.Pack = source
		}
		tenant.addPiece(piece)
	}
	tenant.Head, tenant.Attached = event.Head, event.Kind != EventDetach
	if tenant.IsInterrupted = tenant.IsInterrupted && event.Kind != EventAttach; !tenant.IsInterrupted {
		tenant.DetachedTime = event.ClosedTime
	}
	x.Tenants[event.Tenant] = tenant
}

func (t *Tenant) retireAttachment(closedTime chain.Time) {
	if len(t.Pieces) > 0 {
		t.Attached, t.DetachedTime = false, closedTime
		t.Former = append(slices.Clip(t.Former), t.Attachment)
	}
	t.Attachment = Attachment{}
}

// fillGap adds a piece for the transactions between Head and event. No
// segment is one byte long, so the piece fails validation whatever lost holds.
func (a *Attachment) fillGap(event Event, lost ID) {
	lastTxid := event.Head.Txid
	if event.Kind == EventPiece {
		lastTxid = event.FirstTxid - 1
	}
	if lastTxid > a.Head.Txid {
		a.addPiece(Piece{FirstTxid: a.Head.Txid + 1, LastTxid: lastTxid, LastTime: event.Head.Time, Pack: lost, Location: Location{Length: 1}})
	}
}

func (a *Attachment) addPiece(piece Piece) {
	a.Pieces = append(a.Pieces, piece)
	a.PieceBytes += piece.Size()
}

// removeLeadingPieces removes and returns the pieces before the first for which isRemoved is false.
func (a *Attachment) removeLeadingPieces(isRemoved func(Piece) bool) []Piece {
	pieces, count := a.Pieces, 0
	for ; count < len(pieces) && isRemoved(pieces[count]); count++ {
		a.PieceBytes -= pieces[count].Size()
	}
	// Copying frees the removed pieces.
	a.Pieces = append([]Piece(nil), pieces[count:]...)
	return pieces[:count]
}

// DropCompacted removes the tenant's pieces that end at or before through, and reports whether that changed x.
// The pieces that hold a txid of skipped stay, because no segment has those transactions.
func (x *Index) DropCompacted(id chain.TenantID, through chain.Txid, skipped ...chain.Range) bool {
	tenant := x.Tenants[id]
	isSkipped := func(piece Piece) bool {
		return slices.ContainsFunc(skipped, func(r chain.Range) bool {
			return piece.FirstTxid <= r.ToTxid && r.FromTxid <= piece.LastTxid
		})
	}
	isCompacted := func(piece Piece) bool { return piece.LastTxid <= through }
	isDropped := func(piece Piece) bool { return isCompacted(piece) && !isSkipped(piece) }
	hasDropped := func(a Attachment) bool { return len(a.Pieces) > 0 && isDropped(a.Pieces[0]) }
	if (len(tenant.Pieces) == 0 || !isCompacted(tenant.Pieces[0])) && !slices.ContainsFunc(tenant.Former, hasDropped) {
		return false
	}
	var remaining []Attachment
	for _, attachment := range tenant.Former {
		if attachment.removeLeadingPieces(isDropped); len(attachment.Pieces) > 0 {
			remaining = append(remaining, attachment)
		}
	}
	// The latest attachment is the tenant's tail, so its skipped pieces cannot stay in it.
	removed := slices.DeleteFunc(slices.Clone(tenant.removeLeadingPieces(isCompacted)), isDropped)
	tenant.Former = slices.Concat(remaining, buildSkippedAttachments(removed))
	x.Tenants[id] = tenant
	return true
}

// buildSkippedAttachments returns an attachment under SkippedEpoch for each contiguous run of pieces.
func buildSkippedAttachments(pieces []Piece) (attachments []Attachment) {
	for index, piece := range pieces {
		if index == 0 || piece.FirstTxid != pieces[index-1].LastTxid+1 {
			attachments = append(attachments, Attachment{OwnershipEpoch: SkippedEpoch})
		}
		last := &attachments[len(attachments)-1]
		last.addPiece(piece)
		last.Head = chain.Position{Txid: piece.LastTxid, Time: piece.LastTime}
	}
	return attachments
}

// HasPieces reports whether any of the tenant's attachments has a piece.
func (t *Tenant) HasPieces() bool { return len(t.Pieces) > 0 || len(t.Former) > 0 }
