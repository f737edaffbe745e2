package stream

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// A pack outlives its compaction by the grace period. The index no longer has its
// pieces then, but its directory does, so it can still replace a damaged segment.

const (
	// maxClosureDelay bounds how long the closed time of a pack may precede the commits in it.
	maxClosureDelay = time.Minute
	// maxUnreadableSlotCount consecutive slots without a directory end a search, since the whole stream may be lost.
	maxUnreadableSlotCount = 64
)

// HoldPacks stops the deletion of released packs while isHeld is set for any tenant.
func (w *Writer) HoldPacks(tenant chain.TenantID, isHeld bool) {
	if isHeld {
		w.packHolders.Store(tenant, nil)
	} else {
		w.packHolders.Delete(tenant)
	}
}

func (w *Writer) hasPackHolder() (isHeld bool) {
	w.packHolders.Range(func(any, any) bool {
		isHeld = true
		return false
	})
	return isHeld
}

// ListStreams yields the streams that have a listed object.
func ListStreams(ctx context.Context, store objectstore.Store) iter.Seq2[chain.StreamID, error] {
	return func(yield func(chain.StreamID, error) bool) {
		for startAfter := ""; ; {
			id, ok, err := findNextStream(ctx, store, startAfter)
			if !ok && err == nil || !yield(id, err) || err != nil {
				return
			}
			startAfter = id.KeyPrefix() + "~"
		}
	}
}

func findNextStream(ctx context.Context, store objectstore.Store, startAfter string) (_ chain.StreamID, ok bool, _ error) {
	for object, err := range store.List(ctx, layout.StreamIndex.FormatKey(), startAfter) {
		if err != nil {
			return chain.StreamID{}, false, err
		}
		if id, ok := ParseStreamOfKey(object.Key); ok && id.KeyPrefix()+"~" > startAfter {
			return id, true, nil
		}
	}
	return chain.StreamID{}, false, nil
}

// ParseStreamOfKey returns the stream to which the object at key belongs.
func ParseStreamOfKey(key string) (_ chain.StreamID, ok bool) {
	parts := strings.Split(key, "/")
	if len(parts) <= 3 {
		return chain.StreamID{}, false
	}
	number, err := strconv.ParseUint(parts[2], 10, 64)
	id := chain.StreamID{Node: parts[1], Number: number}
	return id, err == nil && strings.HasPrefix(key, id.KeyPrefix())
}

// ReadCompactedTails returns each run of the tenant's pieces that overlap needed, in the packs that are not deleted yet.
func ReadCompactedTails(
	ctx context.Context, store objectstore.Store, id chain.StreamID, tenant chain.TenantID, needed chain.Range,
) ([]Tail, error) {
	index, err := ReadIndex(ctx, store, id)
	if IsIndexLost(err) || errors.Is(err, chain.ErrUnsupportedVersion) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	objects, slots := storage{store, id}, listPublishedSlots(&index)
	start, err := objects.findFirstSlotAfter(ctx, slots, needed.FromTime.Add(-maxClosureDelay))
	if err != nil {
		return nil, err
	}
	search := pieceSearch{tenant: tenant, needed: needed}
	for batch := range slices.Chunk(slots[start:], slotBatchSize) {
		directories, err := objects.readDirectories(ctx, batch)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(directories, search.addDirectory) {
			break
		}
	}
	tails := make([]Tail, len(search.runs))
	for runIndex := range search.runs {
		tails[runIndex] = objects.buildTail(&search.runs[runIndex], 0, nil)
	}
	return tails, nil
}

// listPublishedSlots omits the slots after a seal, where a fenced writer may have stored other transactions.
func listPublishedSlots(index *pack.Index) (slots []pack.ID) {
	for _, run := range index.Runs {
		last := run.Last
		for _, seal := range index.Seals {
			if seal.Epoch == run.Epoch {
				last = min(last, seal.Sequence)
			}
		}
		for sequence := run.First; sequence <= last; sequence++ {
			slots = append(slots, pack.ID{Epoch: run.Epoch, Sequence: sequence})
		}
	}
	return slots
}

// findFirstSlotAfter returns an index in slots before which every pack closes a time below limit.
func (s storage) findFirstSlotAfter(ctx context.Context, slots []pack.ID, limit chain.Time) (int, error) {
	low, high := 0, len(slots)
	for high-low > slotBatchSize {
		middle := (low + high) / 2
		content, _, err := s.readSlot(ctx, slots[middle])
		if err != nil {
			return 0, err
		}
		if content.directory != nil && !content.isSeal() && content.directory.ClosedTime < limit {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low, nil
}

// readDirectories returns nil for each of slots that has no intact directory.
func (s storage) readDirectories(ctx context.Context, slots []pack.ID) ([]*pack.Pack, error) {
	directories := make([]*pack.Pack, len(slots))
	group, groupCtx := errgroup.WithContext(ctx)
	for slotIndex, id := range slots {
		group.Go(func() error {
			content, _, err := s.readSlot(groupCtx, id)
			directories[slotIndex] = content.directory
			return err
		})
	}
	return directories, group.Wait()
}

// pieceSearch collects the pieces of tenant that overlap needed, from consecutive directories.
type pieceSearch struct {
	tenant          chain.TenantID
	needed          chain.Range
	runs            []pack.Attachment
	unreadableCount int
}

// addDirectory reports whether no later pack can have such a piece. directory is nil for an unreadable slot.
func (p *pieceSearch) addDirectory(directory *pack.Pack) (isComplete bool) {
	if directory == nil {
		p.unreadableCount++
		return p.unreadableCount >= maxUnreadableSlotCount
	}
	p.unreadableCount = 0
	for _, event := range directory.Events {
		if event.Tenant != p.tenant || event.Kind != pack.EventPiece || event.Head.Txid < p.needed.FromTxid {
			continue
		}
		if event.FirstTxid <= p.needed.ToTxid {
			p.addPiece(directory.ID, event)
		}
		if event.Head.Txid >= p.needed.ToTxid {
			return true
		}
	}
	_, isLagging := directory.Lagging[p.tenant]
	return !isLagging && directory.ClosedTime > p.needed.ToTime
}

func (p *pieceSearch) addPiece(source pack.ID, event pack.Event) {
	if len(p.runs) == 0 || p.runs[len(p.runs)-1].Head.Txid+1 != event.FirstTxid {
		p.runs = append(p.runs, pack.Attachment{OwnershipEpoch: pack.SkippedEpoch})
	}
	run := &p.runs[len(p.runs)-1]
	run.Head, run.Pieces = event.Head, append(run.Pieces, pack.Piece{
		FirstTxid: event.FirstTxid, LastTxid: event.Head.Txid, LastTime: event.Head.Time, Pack: source, Location: event.Location,
	})
}
