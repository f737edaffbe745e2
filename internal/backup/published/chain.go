// Package published is an owner's view of what the store holds of a tenant:
// the end of its chain, and the position that clients are told is safe.
package published

import (
	"context"
	"slices"

	"bilberry.dev/bilberry/internal/backup/commit"
	"bilberry.dev/bilberry/internal/backup/resources"
	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// Stream is the part of stream.Writer that knows the published transactions.
type Stream interface {
	Published(chain.TenantID) (head chain.Position, closed chain.Time, ok bool)
	Uncompacted(chain.TenantID) (byteCount int64, oldest chain.Time)
	MeasureTailExtent(chain.TenantID) stream.TailExtent
	Tail(chain.TenantID) stream.Tail
	WaitPublished(context.Context, chain.TenantID, chain.Txid) error
}

// Chain joins a tenant's manifest with its tail in this node's stream.
type Chain struct {
	Tenant    *resources.Tenant
	Committer *commit.Committer
	Stream    Stream
}

// FindHead returns the end of the chain of m. It does no I/O, and its time does not depend on the tail's length.
func (c *Chain) FindHead(m *manifest.Manifest) manifest.Head {
	var end manifest.StreamEnd
	// An attachment of an earlier ownership epoch ends at or before the owner's start.
	if head, closed, ok := c.Stream.Published(c.Tenant.ID); ok && head.Txid >= m.Owner.Start.Txid {
		end = manifest.StreamEnd{OwnershipEpoch: m.Owner.Epoch, Head: head, ClosedTime: closed}
	}
	return m.FindHead(end)
}

// GetHeadTxid returns the txid of FindHead for the current manifest.
func (c *Chain) GetHeadTxid() chain.Txid { return c.FindHead(c.Committer.Manifest()).Position.Txid }

// WaitUntilStored returns once the chain reaches txid.
func (c *Chain) WaitUntilStored(ctx context.Context, txid chain.Txid) error {
	if c.GetHeadTxid() >= txid {
		return nil
	}
	return c.Stream.WaitPublished(ctx, c.Tenant.ID, txid)
}

// NewReader returns a reader of everything published so far, without a store request.
func (c *Chain) NewReader() *restore.Reader { return c.NewReaderOf(c.Tenant.Store) }

// NewReaderOf is NewReader with another store.
func (c *Chain) NewReaderOf(store objectstore.Store) *restore.Reader {
	// The tail is taken first: the stream drops pieces only after the manifest covers them.
	tail := c.Stream.Tail(c.Tenant.ID)
	m := c.Committer.Manifest()
	if !tail.Found || tail.OwnershipEpoch != c.Committer.OwnershipEpoch() || !c.Committer.IsOwnerOf(m) {
		return restore.NewReader(store, m, nil)
	}
	return restore.NewReader(store, m, &tail)
}

// ListPieces returns the tenant's pieces in the streams of its former owners and of this node,
// except those that reach into a gap.
func (c *Chain) ListPieces(ctx context.Context, m *manifest.Manifest) ([]stream.Piece, error) {
	var pieces []stream.Piece
	for _, owner := range m.FormerOwners {
		tail, err := stream.ReadTail(ctx, c.Tenant.DataStore, owner.Stream, c.Tenant.ID, owner.Epoch)
		if err != nil {
			return nil, err
		}
		pieces = append(pieces, tail.Pieces...)
	}
	return slices.DeleteFunc(append(pieces, c.Stream.Tail(c.Tenant.ID).Pieces...), func(piece stream.Piece) bool {
		_, isRetired := m.FindGap(piece.FirstTxid-1, piece.LastTxid)
		return isRetired
	}), nil
}

// RecordDamage adds marks, which may be empty, to m and recomputes its lost ranges.
// It refuses a tombstone, which a deleted tenant can become at any moment of a verification.
func (c *Chain) RecordDamage(ctx context.Context, m *manifest.Manifest, marks []manifest.Damage) error {
	if err := commit.CheckNotExpired(m); err != nil {
		return err
	}
	verify.AddMarks(m, marks)
	return verify.UpdateLostRanges(ctx, c.Tenant.Store, m, c.FindHead(m).Position)
}

// RecordUnrepairable is RecordDamage for a tenant without a database. It freezes the position at the head.
func (c *Chain) RecordUnrepairable(ctx context.Context, m *manifest.Manifest, marks []manifest.Damage) error {
	head := c.FindHead(m)
	m.MarkUnrepairable(head.Position.Txid, head.ClosedTime)
	// The source may never report damage to a shared base. Its pending snapshot either copies it or lists its loss.
	m.StopSharing()
	return c.RecordDamage(ctx, m, marks)
}
