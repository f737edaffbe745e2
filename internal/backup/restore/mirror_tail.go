package restore

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/mirrorindex"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// MirrorTails finds the mirrored pieces that continue mirrored manifests. It reads each index once, and is safe for concurrent use.
type MirrorTails struct {
	store   objectstore.Store
	mutex   sync.Mutex
	indexes map[chain.StreamID]func() (*mirrorindex.Index, error)
}

// NewMirrorTails returns the MirrorTails of store.
func NewMirrorTails(store objectstore.Store) *MirrorTails {
	return &MirrorTails{store: store, indexes: map[chain.StreamID]func() (*mirrorindex.Index, error){}}
}

func (t *MirrorTails) readIndex(ctx context.Context, id chain.StreamID) (*mirrorindex.Index, error) {
	t.mutex.Lock()
	if t.indexes[id] == nil {
		t.indexes[id] = parallel.Start(func() (*mirrorindex.Index, error) {
			return catalog.ReadMirrorIndex(ctx, t.store, id)
		})
	}
	read := t.indexes[id]
	t.mutex.Unlock()
	return read()
}

// ReadTail returns the pieces that continue m.Compacted by txid and checksum. The first may start before it.
// Only a run that m reaches closes time, so a missing piece or a gap that m lacks holds the closed time.
func (t *MirrorTails) ReadTail(ctx context.Context, m *manifest.Manifest) (stream.Tail, error) {
	head := m.FindHead(manifest.StreamEnd{})
	result := stream.Tail{Found: true, OwnershipEpoch: m.Owner.Epoch, Head: head.Position, ClosedTime: head.ClosedTime, HasTimes: true}
	if m.Mirror == nil {
		return result, nil
	}
	for _, id := range m.Mirror.Streams {
		index, err := t.readIndex(ctx, id)
		if err == nil && index.Tenants[m.Tenant] != nil {
			err = t.extendTail(ctx, m, &result, id, index.Tenants[m.Tenant])
		}
		if err != nil && !failure.IsDamage(err) {
			return stream.Tail{}, err
		}
		result.Damage = cmp.Or(result.Damage, err)
	}
	return result, nil
}

func (t *MirrorTails) extendTail(ctx context.Context, m *manifest.Manifest, result *stream.Tail, id chain.StreamID, tenant *mirrorindex.Tenant) error {
	result.UncertainTimes = clock.MergeRanges(result.UncertainTimes, tenant.UncertainTimes)
	for _, run := range tenant.Runs {
		// A node joins a stream before the manifest names it, and may never become the owner.
		if run.OwnershipEpoch > m.Owner.Epoch {
			continue
		}
		if first := slices.IndexFunc(run.Pieces, func(piece mirrorindex.Piece) bool { return piece.LastTxid > result.Head.Txid }); first >= 0 {
			isLinked, err := t.checkContinues(ctx, m.Tenant, run.Pieces[first], result.Head)
			if err != nil {
				return err
			} else if !isLinked {
				continue
			}
			for _, piece := range run.Pieces[first:] {
				result.Pieces = append(result.Pieces, ConvertMirroredPiece(piece))
			}
			result.Head = run.Head
		}
		switch {
		case run.Head != result.Head:
		case id == m.Owner.Stream && run.OwnershipEpoch == m.Owner.Epoch:
			result.ClosedTime = max(result.ClosedTime, run.ClosedTime)
		default:
			result.ClosedTime = max(result.ClosedTime, min(run.ClosedTime, run.Head.Time-1))
		}
	}
	return nil
}

// checkContinues reports whether piece, which ends after head, starts at head or contains it.
func (t *MirrorTails) checkContinues(ctx context.Context, tenant chain.TenantID, piece mirrorindex.Piece, head chain.Position) (bool, error) {
	if piece.FirstTxid > head.Txid {
		return piece.Continues(head), nil
	}
	reader := NewPieceReader(t.store, tenant, chain.Position{Txid: piece.FirstTxid - 1}, []stream.Piece{ConvertMirroredPiece(piece)})
	for record, err := range reader.ReadRecords(ctx, head.Txid-1, head.Txid) {
		if err != nil || record.Final {
			return record.Position == head, err
		}
	}
	return false, nil
}

// ConvertMirroredPiece returns piece in the form that NewPieceReader takes.
func ConvertMirroredPiece(piece mirrorindex.Piece) stream.Piece {
	return stream.Piece{
		FirstTxid: piece.FirstTxid, LastTxid: piece.LastTxid, LastTime: piece.LastTime,
		Key: piece.Key, Offset: piece.Offset, Length: piece.Length, Segment: piece.Segment,
	}
}

// NewPieceReader returns a Reader of the records of pieces, as the tail of a tenant that is compacted through start.
func NewPieceReader(store objectstore.Store, tenant chain.TenantID, start chain.Position, pieces []stream.Piece) *Reader {
	uncompacted := &manifest.Manifest{Tenant: tenant, Compacted: start, Owner: manifest.Ownership{Start: start}}
	return NewFixedReader(store, uncompacted, &stream.Tail{Found: true, Attached: true, Pieces: pieces})
}

// readMirrorTail is readTail for a mirrored manifest.
func (v *view) readMirrorTail(ctx context.Context) (*tail, error) {
	mirrored := v.ownerTail
	if mirrored == nil {
		stored, err := NewMirrorTails(v.store).ReadTail(ctx, v.manifest)
		if err != nil {
			return nil, err
		}
		// An index drops the pieces that a later manifest has.
		if err := v.checkManifestCurrent(ctx); err != nil && !failure.IsDamage(err) {
			return nil, err
		}
		mirrored = &stored
	}
	return &tail{
		steps: v.convertPieces(mirrored.Pieces, v.manifest.Compacted.Txid, math.MaxUint64),
		head:  mirrored.Head, closedTime: mirrored.ClosedTime, streamTxid: mirrored.Head.Txid,
		damageErr: mirrored.Damage, uncertainTimes: mirrored.UncertainTimes, hasTimes: true,
	}, nil
}
