package repair

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/log/stream"
)

const (
	// maxCollectionDelay bounds the time from a change of owner to the release of the former owner's packs.
	maxCollectionDelay = 24 * time.Hour
	// streamSearchConcurrency is the number of streams whose packs are read at once.
	streamSearchConcurrency = 4
)

// listPackSources returns the packs from which ref was compacted, as far as they are not deleted yet.
func (r *Repairer) listPackSources(ctx context.Context, ref segment.Ref) ([]recordSource, error) {
	m := r.Committer.Manifest()
	needed := chain.Range{FromTxid: ref.FirstTxid, FromTime: ref.FirstTime, ToTxid: ref.Last.Txid, ToTime: ref.Last.Time}
	sources, err := r.searchStream(ctx, m.Owner.Stream, needed)
	// The manifest forgets a former owner once its transactions are compacted, and its packs follow GCGrace later.
	isRecent := len(m.FormerOwners) > 0 || r.Tenant.Clock.Now() < m.Owner.ClosedTime.Add(r.GCGrace+maxCollectionDelay)
	if err != nil || ref.FirstTxid > m.Owner.Start.Txid || !isRecent {
		return sources, err
	}
	// The index of a former owner forgets the tenant too, so only the directories of its packs identify that stream.
	var streams []chain.StreamID
	for id, err := range stream.ListStreams(ctx, r.Tenant.DataStore) {
		if err != nil {
			return nil, err
		} else if id != m.Owner.Stream {
			streams = append(streams, id)
		}
	}
	var mutex sync.Mutex
	searchStreams := func(mayHaveTxids func(context.Context, chain.StreamID) (bool, error)) error {
		// The sources read with ctx later, when the context of ForEach has ended.
		return parallel.ForEach(ctx, slices.Clone(streams), streamSearchConcurrency, func(_ context.Context, id chain.StreamID) error {
			if isCandidate, err := mayHaveTxids(ctx, id); err != nil || !isCandidate {
				return err
			}
			found, err := r.searchStream(ctx, id, needed)
			mutex.Lock()
			defer mutex.Unlock()
			sources, streams = append(sources, found...), slices.DeleteFunc(streams, func(other chain.StreamID) bool { return other == id })
			return err
		})
	}
	err = searchStreams(func(ctx context.Context, id chain.StreamID) (bool, error) { return r.mayHavePacksOf(ctx, id, needed) })
	if missingTxid := findFirstMissingTxid(sources, needed.FromTxid); err == nil && needed.FromTxid < missingTxid && missingTxid <= needed.ToTxid {
		// The stream of an owner in between has neither end of ref.
		err = searchStreams(func(context.Context, chain.StreamID) (bool, error) { return true, nil })
	}
	return sources, err
}

// mayHavePacksOf reports whether the index of the stream id lists the tenant, or a pack has the first or last txid of needed.
// It reads the packs around those two times, and not the ones in between.
func (r *Repairer) mayHavePacksOf(ctx context.Context, id chain.StreamID, needed chain.Range) (bool, error) {
	// searchStream reports a failure of this read.
	if index, err := stream.ReadIndex(ctx, r.Tenant.DataStore, id); err == nil {
		if _, hasTenant := index.Tenants[r.Tenant.ID]; hasTenant {
			return true, nil
		}
	}
	first, last := needed, needed
	first.ToTxid, first.ToTime, last.FromTxid, last.FromTime = needed.FromTxid, needed.FromTime, needed.ToTxid, needed.ToTime
	for _, end := range []chain.Range{first, last} {
		if sources, err := r.searchStream(ctx, id, end); err != nil || len(sources) > 0 {
			return true, err
		}
	}
	return false, nil
}

// searchStream returns the compacted pieces of needed in the stream id.
func (r *Repairer) searchStream(ctx context.Context, id chain.StreamID, needed chain.Range) ([]recordSource, error) {
	if r.Committer.Manifest().IsCapturedTxid(needed.FromTxid) {
		needed.ToTime = math.MaxInt64 // An agent may have delivered the commits long after their time.
	}
	tails, err := stream.ReadCompactedTails(ctx, r.Tenant.DataStore, id, r.Tenant.ID, needed)
	return r.listTailSources(ctx, id, tails), err
}

// findFirstMissingTxid returns the first txid from txid on that no source spans.
func findFirstMissingTxid(sources []recordSource, txid chain.Txid) chain.Txid {
	for _, source := range slices.SortedFunc(slices.Values(sources), func(a, b recordSource) int { return cmp.Compare(a.firstTxid, b.firstTxid) }) {
		if source.firstTxid <= txid {
			txid = max(txid, source.lastTxid+1)
		}
	}
	return txid
}

// listTailSources reads tails, which are in the stream id, as if compaction had not passed them.
func (r *Repairer) listTailSources(ctx context.Context, id chain.StreamID, tails []stream.Tail) (sources []recordSource) {
	for _, tail := range tails {
		uncompacted := &manifest.Manifest{
			Tenant: r.Tenant.ID, Name: r.Tenant.Name, Owner: manifest.Ownership{Stream: id, Epoch: tail.OwnershipEpoch},
		}
		read := func(after, through chain.Txid) chain.Records {
			return restore.NewReader(r.Tenant.DataStore, uncompacted, &tail).ReadRecords(ctx, after, through)
		}
		sources = append(sources, recordSource{firstTxid: tail.Pieces[0].FirstTxid, lastTxid: tail.Head.Txid, read: read})
	}
	return sources
}
