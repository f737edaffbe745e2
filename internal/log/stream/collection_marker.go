package stream

import (
	"context"
	"errors"
	"slices"
	"sync"

	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// After a rollback of the index, collected packs above its mark look like the end of the stream. Usually the pack
// at the mark is gone then too. If packs are collected while an earlier one stays, a marker records that first.

// recordUnorderedCollection stores the mark of index, if the deletion of runs leaves an earlier pack of their epoch.
func (s storage) recordUnorderedCollection(ctx context.Context, runs []pack.Run, index *pack.Index) error {
	precedesDeletedRun := func(kept pack.Run) bool {
		return !slices.Contains(runs, kept) &&
			slices.ContainsFunc(runs, func(deleted pack.Run) bool { return deleted.Epoch == kept.Epoch && deleted.First > kept.First })
	}
	if !slices.ContainsFunc(index.Runs, precedesDeletedRun) {
		return nil
	}
	marker := pack.Index{State: index.State, Epoch: index.Epoch, Mark: index.Mark}
	_, err := s.store.Put(ctx, pack.CollectionKey(s.id), marker.Encode(), objectstore.PutOptions{})
	return err
}

// mayLackPacksAbove reports whether packs above the mark of index may have been collected.
// The pack at the mark is kept until a later index is stored.
func (s storage) mayLackPacksAbove(ctx context.Context, index *pack.Index) bool {
	mark := pack.ID{Epoch: index.Epoch, Sequence: index.Mark}
	var markErr error
	var markRead sync.WaitGroup
	if index.Mark > 0 {
		markRead.Go(func() { markErr = s.store.ReadRange(ctx, mark.Key(s.id), 0, make([]byte, 1)) })
	}
	object, err := s.store.Get(ctx, pack.CollectionKey(s.id))
	if markRead.Wait(); markErr != nil || err != nil {
		return markErr != nil || !errors.Is(err, objectstore.ErrNotFound)
	}
	marker, err := pack.DecodeIndex(object.Data)
	return err != nil || mark.Compare(pack.ID{Epoch: marker.Epoch, Sequence: marker.Mark}) < 0
}
