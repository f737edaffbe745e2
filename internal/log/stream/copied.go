package stream

import (
	"context"
	"slices"
	"sync"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/store/timerecord"
)

// Closure is what a stream proves about the times after its tenants' last transactions. The zero value proves nothing.
type Closure struct{ index pack.Index }

// ReadClosure returns the Closure of the stream id. It proves nothing if the index is lost, or the writer's clock is in doubt.
func ReadClosure(ctx context.Context, store objectstore.Store, id chain.StreamID) (Closure, error) {
	index, err := ReadPublishedIndex(ctx, store, id)
	if IsIndexLost(err) {
		return Closure{}, nil
	} else if err != nil {
		return Closure{}, err
	}
	if times := index.Times; times != nil && (len(times.Writer) > 0 || times.UncheckedAfter != 0) {
		return Closure{}, nil
	}
	if ranges, err := timerecord.ReadRanges(ctx, store, timerecord.GetNodeRecordID(id.Node)); err != nil || len(ranges) > 0 {
		return Closure{}, ctx.Err()
	}
	return Closure{index}, nil
}

// FindClosedTime returns a time that the commit time of every transaction of tenant after last exceeds.
func (c Closure) FindClosedTime(tenant chain.TenantID, last chain.Position) chain.Time {
	// The next commit may have the same time as last.
	closedTime := last.Time - 1
	if attachment, isKnown := c.index.Tenants[tenant]; isKnown && attachment.Head == last && len(c.index.Times.GetTenants()[tenant]) == 0 {
		closedTime = max(closedTime, c.index.GetClosedTime(tenant))
	}
	return closedTime
}

// Remains is what a copy of a live bucket has of one stream. Its index may be older or newer than its packs.
type Remains struct {
	// Pieces has the published pieces whose packs are in the copy, in no order. Some occur twice.
	Pieces map[chain.TenantID][]Piece
	// MissingPieces has those that the index locates in other packs.
	MissingPieces map[chain.TenantID][]Piece
	// UncertainTimes has the ranges that the packs and the index state.
	UncertainTimes pack.TenantRanges
}

// ReadRemains reads every pack of the stream id.
func ReadRemains(ctx context.Context, store objectstore.Store, id chain.StreamID) (Remains, error) {
	objects := storage{store, id}
	index, err := ReadIndex(ctx, store, id)
	if err != nil && !IsIndexLost(err) {
		return Remains{}, err
	}
	slots, directories, err := objects.readAllDirectories(ctx)
	if err != nil {
		return Remains{}, err
	}
	remains := Remains{Pieces: map[chain.TenantID][]Piece{}, MissingPieces: map[chain.TenantID][]Piece{}, UncertainTimes: index.Times.GetTenants()}
	addPieces := func(tenant chain.TenantID, pieces ...pack.Piece) {
		for _, piece := range pieces {
			list := remains.Pieces
			if _, isStored := directories[piece.Pack]; piece.Segment == nil && (!isStored || piece.Length == 1) {
				list = remains.MissingPieces
			}
			list[tenant] = append(list[tenant], objects.buildTail(&pack.Attachment{Pieces: []pack.Piece{piece}}, 0, nil).Pieces...)
		}
	}
	// Only the index locates the pieces of a repaired pack.
	for tenantID, tenant := range index.Tenants {
		for _, attachment := range append(slices.Clone(tenant.Former), tenant.Attachment) {
			addPieces(tenantID, attachment.Pieces...)
		}
	}
	lastSequences := findLastPublishedSequences(&index, slots, directories)
	for _, slot := range slots {
		directory := directories[slot]
		if directory == nil || slot.Sequence > lastSequences[slot.Epoch] {
			continue
		}
		remains.UncertainTimes = remains.UncertainTimes.Merge(directory.Times.GetTenants())
		for _, event := range directory.Events {
			if event.Kind == pack.EventPiece {
				addPieces(event.Tenant, pack.Piece{
					FirstTxid: event.FirstTxid, LastTxid: event.Head.Txid, LastTime: event.Head.Time, Pack: slot, Location: event.Location,
				})
			}
		}
	}
	return remains, nil
}

// readAllDirectories returns the listed slots in order, and the directory of each, which is nil if it is damaged.
func (s storage) readAllDirectories(ctx context.Context) (slots []pack.ID, directories map[pack.ID]*pack.Pack, _ error) {
	for id, err := range s.listPacks(ctx, "") {
		if err != nil {
			return nil, nil, err
		}
		slots = append(slots, id)
	}
	var mutex sync.Mutex
	directories = map[pack.ID]*pack.Pack{}
	return slots, directories, parallel.ForEach(ctx, slots, slotBatchSize, func(ctx context.Context, id pack.ID) error {
		content, _, err := s.readSlot(ctx, id)
		mutex.Lock()
		defer mutex.Unlock()
		directories[id] = content.directory
		return err
	})
}

// findLastPublishedSequences returns for each epoch the slot after which a fenced writer may have stored other
// transactions. A seal takes the first free slot, so none precedes a confirmed pack or its consecutive successors.
func findLastPublishedSequences(index *pack.Index, slots []pack.ID, directories map[pack.ID]*pack.Pack) map[uint64]uint64 {
	last, seals := map[uint64]uint64{index.Epoch: index.Mark}, slices.Clone(index.Seals)
	for _, slot := range slots {
		if directory := directories[slot]; directory != nil && directory.SealedIndex != nil {
			seals = append(seals, slot)
		} else if directory != nil {
			last[slot.Epoch] = max(last[slot.Epoch], directory.ConfirmedSequence)
		}
	}
	for _, slot := range slots {
		if directories[slot] != nil && slot.Sequence == last[slot.Epoch]+1 {
			last[slot.Epoch] = slot.Sequence
		}
	}
	for _, seal := range seals {
		last[seal.Epoch] = seal.Sequence
	}
	return last
}

// StoreAbandoned makes index, in the abandoned state, that of the stream id, whatever the store has.
// It is only for a bucket that no node serves. The zero index covers no slot, so no collector deletes a pack of its stream.
func StoreAbandoned(ctx context.Context, store objectstore.Store, id chain.StreamID, index pack.Index) error {
	index.State = pack.StateAbandoned
	stored, err := register.IgnoreLoss(register.Heal(ctx, store, pack.IndexKey(id)))
	if err == nil {
		_, err = register.Overwrite(ctx, store, pack.IndexKey(id), stored, 0, index.Encode())
	}
	if err == nil {
		marker := pack.Index{State: pack.StateAbandoned, Epoch: index.Epoch}
		_, err = store.Put(ctx, pack.AbandonmentKey(id), marker.Encode(), objectstore.PutOptions{})
	}
	return err
}
