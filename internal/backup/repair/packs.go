package repair

import (
	"context"
	"math"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/log/stream"
)

// maxCollectionDelay bounds the time from a change of owner to the release of the former owner's packs.
const maxCollectionDelay = 24 * time.Hour

// listPackSources returns the packs from which ref was compacted, as far as they are not deleted yet.
func (r *Repairer) listPackSources(ctx context.Context, ref segment.Ref) (sources []recordSource, err error) {
	m, store := r.Committer.Manifest(), r.Tenant.DataStore
	// The manifest forgets a former owner once its transactions are compacted, and its packs follow GCGrace later.
	var streams []chain.StreamID
	isRecent := len(m.FormerOwners) > 0 || r.Tenant.Clock.Now() < m.Owner.ClosedTime.Add(r.GCGrace+maxCollectionDelay)
	if ref.FirstTxid <= m.Owner.Start.Txid && isRecent {
		if streams, err = stream.ListStreamsOf(ctx, store, m.Tenant); err != nil {
			return nil, err
		}
	}
	if !slices.Contains(streams, m.Owner.Stream) {
		streams = append(streams, m.Owner.Stream)
	}
	needed := chain.Range{FromTxid: ref.FirstTxid, FromTime: ref.FirstTime, ToTxid: ref.Last.Txid, ToTime: ref.Last.Time}
	if m.IsCapturedTxid(ref.FirstTxid) {
		needed.ToTime = math.MaxInt64 // An agent may have delivered the commits long after their time.
	}
	for _, id := range streams {
		tails, err := stream.ReadCompactedTails(ctx, store, id, m.Tenant, needed)
		if err != nil {
			return nil, err
		}
		sources = append(sources, r.listTailSources(ctx, id, tails)...)
	}
	return sources, nil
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
