// Package mirrorindex defines the record in which a mirror lists the uncompacted transactions of one stream. It does no I/O.
package mirrorindex

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/klauspost/compress/zstd"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/format/segment"
)

var (
	indexFormat = chain.Format{Name: "mirror index", Magic: "BBMI", Version: 1}
	// Neither constructor fails without options.
	encoder, _ = zstd.NewWriter(nil)
	decoder, _ = zstd.NewReader(nil)
)

// Index is what a mirror has of one stream.
type Index struct {
	Cursor  Cursor                     `json:"cursor"`
	Tenants map[chain.TenantID]*Tenant `json:"tenants"`
	// Purged lists the recently purged tenants of which only Garbage that is due may hold data.
	Purged []chain.TenantID `json:"purged,omitempty"`
	// Garbage is ordered oldest first.
	Garbage []Garbage `json:"garbage,omitempty"`
}

// Cursor is the last slot of the stream whose transactions and uncertain ranges the Index accounts for.
type Cursor struct {
	Epoch    uint64 `json:"epoch"`
	WriterID uint64 `json:"writer_id"`
	Sequence uint64 `json:"sequence"`
}

// Garbage lists the objects that the Index has not referenced since RemovedAt.
type Garbage struct {
	RemovedAt chain.Time `json:"removed_at"`
	Keys      []string   `json:"keys"`
}

// Tenant is what the tenant's mirrored manifest may lack.
type Tenant struct {
	// Runs is ordered oldest first. Transactions between two of them are missing, or they belong to different histories.
	Runs           []*Run                 `json:"runs,omitempty"`
	UncertainTimes []clock.UncertainRange `json:"uncertain_times,omitempty"`
	// SkippedTxids has the last txid of each piece that the source has listed without its content. It may be repaired.
	SkippedTxids []chain.Txid `json:"skipped_txids,omitempty"`
}

// Run has transactions of one ownership epoch that continue each other by txid and checksum.
type Run struct {
	OwnershipEpoch uint64 `json:"ownership_epoch"`
	// Pieces end at Head.
	Pieces []Piece        `json:"pieces,omitempty"`
	Head   chain.Position `json:"head"`
	// ClosedTime is exceeded by the commit time of every transaction after Head. The mirror has each uncertain range through it.
	ClosedTime chain.Time `json:"closed_time,omitzero"`
}

// Piece is whole transactions: an inline segment in a byte range of the object at Key, or else Segment.
type Piece struct {
	FirstTxid chain.Txid `json:"first_txid"`
	LastTxid  chain.Txid `json:"last_txid"`
	LastTime  chain.Time `json:"last_time"`
	// BaseChecksum is Checksum.Lo of the database before FirstTxid. It is zero if that transaction has no page hashes.
	BaseChecksum uint64       `json:"base_checksum,omitzero"`
	Key          string       `json:"key,omitempty"`
	Offset       int64        `json:"offset,omitzero"`
	Length       int64        `json:"length,omitzero"`
	Segment      *segment.Ref `json:"segment,omitzero"`
}

// Continues reports whether the first transaction of p follows previous.
func (p Piece) Continues(previous chain.Position) bool {
	return p.FirstTxid == previous.Txid+1 && (p.BaseChecksum == 0 || p.BaseChecksum == previous.Checksum.Lo)
}

// ListKeys returns the objects of p, in the order of those of its Segment.
func (p Piece) ListKeys() (keys []string) {
	if p.Segment == nil {
		return []string{p.Key}
	}
	for _, object := range p.Segment.Objects {
		keys = append(keys, object.Key)
	}
	return keys
}

// FindLatestRun returns the last run of ownershipEpoch, or nil.
func (t *Tenant) FindLatestRun(ownershipEpoch uint64) *Run {
	for _, run := range slices.Backward(t.Runs) {
		if run.OwnershipEpoch == ownershipEpoch {
			return run
		}
	}
	return nil
}

// HasReached reports whether t has had the commit with txid and commitTime. A txid that
// gets a second meaning after a rollback of the whole source has a later time.
func (t *Tenant) HasReached(ownershipEpoch uint64, txid chain.Txid, commitTime chain.Time) bool {
	run := t.FindLatestRun(ownershipEpoch)
	return run != nil && run.Head.Txid >= txid && run.Head.Time >= commitTime
}

// AddPiece returns the run to which it has appended piece, whose last position is head.
// A skipped piece gets a run of its own before those that have passed it.
func (t *Tenant) AddPiece(ownershipEpoch uint64, piece Piece, head chain.Position) *Run {
	run, laterIndex := t.FindLatestRun(ownershipEpoch), -1
	if index := slices.Index(t.SkippedTxids, head.Txid); index >= 0 {
		t.SkippedTxids = slices.Delete(t.SkippedTxids, index, index+1)
		laterIndex = slices.IndexFunc(t.Runs, func(run *Run) bool {
			return run.OwnershipEpoch >= ownershipEpoch && run.Head.Txid >= head.Txid
		})
	}
	if laterIndex >= 0 {
		run = &Run{OwnershipEpoch: ownershipEpoch}
		t.Runs = slices.Insert(t.Runs, laterIndex, run)
	} else if run == nil || !piece.Continues(run.Head) {
		run = &Run{OwnershipEpoch: ownershipEpoch}
		t.Runs = append(t.Runs, run)
	}
	run.Pieces, run.Head = append(run.Pieces, piece), head
	return run
}

// ListKeys returns the objects that the pieces of x reference.
func (x *Index) ListKeys() map[string]bool {
	keys := map[string]bool{}
	for _, tenant := range x.Tenants {
		for _, run := range tenant.Runs {
			for _, piece := range run.Pieces {
				for _, key := range piece.ListKeys() {
					keys[key] = true
				}
			}
		}
	}
	return keys
}

// Encode returns x as compressed JSON in an envelope. Equal indexes give equal bytes.
func (x *Index) Encode() ([]byte, error) {
	text, err := json.Marshal(x)
	return chain.AppendChecksum(encoder.EncodeAll(text, indexFormat.EncodeHeader())), err
}

// Decode is the inverse of Index.Encode.
func Decode(encoded []byte) (*Index, error) {
	index := &Index{}
	content, err := indexFormat.DecodeEnvelope(encoded)
	if err == nil {
		content, err = decoder.DecodeAll(content, nil)
	}
	if err == nil {
		err = json.Unmarshal(content, index)
	}
	if err != nil {
		return nil, fmt.Errorf("decode the mirror index: %w", err)
	}
	return index, nil
}
