package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/mirrorindex"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

const (
	// roundInterval trades the commits that a disaster loses against three PUTs for each stream.
	roundInterval         = 10 * time.Second
	streamConcurrency     = 16
	discoveryInterval     = 10 * time.Second
	streamListingInterval = 5 * time.Minute
)

// streamStatus is what a process remembers of a stream, only to save requests and to report.
type streamStatus struct {
	id chain.StreamID
	// directories has the packs above the mark of the source's index.
	directories map[mirrorindex.Cursor]*pack.Pack
	// urgent is true for the tenants whose announced revocation or deletion the target may lack.
	urgent  map[chain.TenantID]bool
	sweptAt time.Time
	// bundleTenants has the tenants in each bundle that this process has uploaded, which saves a purge its read.
	bundleTenants map[string][]chain.TenantID
	// isFinished is set once the stream is abandoned, and the target has nothing of it.
	isFinished bool
	// copiedAt is the start of the last round that succeeded, or zero once isFinished is set. It needs Mirror.mutex.
	copiedAt time.Time
	// damagedObjectCount counts the objects that the last scrub of the stream could not replace.
	damagedObjectCount atomic.Int64
}

func (s Shard) hasStream(id chain.StreamID) bool {
	return s.Count == 0 || chain.HashBytes([]byte(id.Node)).Lo%uint64(s.Count) == uint64(s.Index)
}

// listStreams returns the streams of the shard. The target's have pieces to delete, also if the source has lost them.
func (m *Mirror) listStreams(ctx context.Context, includesTarget bool) (statuses []*streamStatus, _ error) {
	startTime, ids := time.Now(), map[chain.StreamID]bool{}
	for id, err := range stream.ListStreams(ctx, m.source) {
		if err != nil {
			return nil, fmt.Errorf("list the source's streams: %w", err)
		}
		ids[id] = true
	}
	// writtenAt is when an earlier process last wrote an index of the shard.
	var writtenAt time.Time
	if mirrored := m.target.Store; includesTarget {
		if m.isSourceMirror {
			mirrored = m.source
		}
		indexTimes, err := listMirroredStreams(ctx, mirrored)
		if err != nil {
			return nil, err
		}
		for id, indexTime := range indexTimes {
			if ids[id] = true; m.options.Shard.hasStream(id) && indexTime.After(writtenAt) {
				writtenAt = indexTime
			}
		}
	}
	if !writtenAt.IsZero() && writtenAt.Before(startTime) && !m.isSourceMirror {
		startTime = writtenAt // The target lacks what was published since, until a round succeeds.
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for id := range ids {
		if m.options.Shard.hasStream(id) {
			statuses = append(statuses, m.addStream(id, startTime))
		}
	}
	return statuses, nil
}

// listMirroredStreams returns the streams of which store has objects, with the time of their index or the zero time.
func listMirroredStreams(ctx context.Context, store objectstore.Store) (map[chain.StreamID]time.Time, error) {
	indexTimes := map[chain.StreamID]time.Time{}
	for object, err := range store.List(ctx, layout.MirrorIndex.FormatKey(), "") {
		if err != nil {
			return nil, fmt.Errorf("list the mirrored streams: %w", err)
		}
		id, isStream := stream.ParseStreamOfKey(strings.TrimPrefix(object.Key, "mirror-"))
		if isStream && layout.MirrorIndex.Matches(object.Key) {
			indexTimes[id] = object.LastModified
		} else if _, isKnown := indexTimes[id]; isStream && !isKnown {
			indexTimes[id] = time.Time{}
		}
	}
	return indexTimes, nil
}

// syncStream makes one round. No other one may run on status.
func (m *Mirror) syncStream(ctx context.Context, status *streamStatus) (err error) {
	startTime := time.Now()
	var round *streamSync
	for range maxAttemptCount {
		round = &streamSync{Mirror: m, streamStatus: status}
		if err = round.run(ctx); !errors.Is(err, register.ErrConflict) && (err != nil || !round.hasDueGarbage) {
			break
		}
	}
	if err = cmp.Or(err, round.purgeErr); err != nil {
		return fmt.Errorf("mirror stream %s: %w", status.id, err)
	}
	for id, tenant := range round.index.Tenants {
		if len(tenant.SkippedTxids) > 0 {
			slog.Warn("the source lacks a piece, so its tenant is mirrored only after its repair or compaction",
				"stream", status.id.String(), "error", round.skipped)
			return nil // The lag grows meanwhile.
		}
		if isLinked, err := m.checkLastRunIsLinked(ctx, id, tenant); err != nil {
			return fmt.Errorf("mirror stream %s: %w", status.id, err)
		} else if !isLinked {
			slog.Warn("the source has reused txids of a tenant, whose commits are mirrored only after their compaction",
				"stream", status.id.String(), "tenant_id", id)
			return nil
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if status.copiedAt = startTime; status.isFinished {
		status.copiedAt = time.Time{}
	}
	return nil
}

// checkLastRunIsLinked reports whether a restore from the target reaches the last piece of tenant. It reads
// only if the last run repeats a txid, as after a rollback of the source. Other runs wait for an announced manifest.
func (m *Mirror) checkLastRunIsLinked(
	ctx context.Context, id chain.TenantID, tenant *mirrorindex.Tenant,
) (bool, error) {
	runs := slices.DeleteFunc(slices.Clone(tenant.Runs), func(run *mirrorindex.Run) bool { return len(run.Pieces) == 0 })
	if len(runs) < 2 {
		return true, nil
	}
	last := runs[len(runs)-1]
	isRepeated := func(run *mirrorindex.Run) bool { return run.Head.Txid >= last.Pieces[0].FirstTxid }
	if !slices.ContainsFunc(runs[:len(runs)-1], isRepeated) {
		return true, nil
	}
	stored, err := readStoredManifest(ctx, m.target, id)
	if err != nil || !stored.hasState() {
		return true, err // The status of the tenant has its lag.
	}
	tail, err := restore.NewMirrorTails(m.target).ReadTail(ctx, stored.Manifest)
	return tail.Head.Txid >= last.Head.Txid && tail.Head.Time >= last.Head.Time, err
}

// syncStreams makes one round on each stream.
func (m *Mirror) syncStreams(ctx context.Context) error {
	statuses, err := m.listStreams(ctx, true)
	if err != nil {
		return err
	}
	return parallel.ForEach(ctx, statuses, streamConcurrency, m.syncStream)
}

// followStreams runs until ctx ends or it returns ErrEnded. A stream with a long copy delays no other.
func (m *Mirror) followStreams(ctx context.Context, followers *sync.WaitGroup) error {
	isFollowed := map[*streamStatus]bool{}
	for listedAt := (time.Time{}); ; {
		startTime := time.Now()
		statuses, err := m.discoverStreams(ctx, &listedAt)
		if errors.Is(err, ErrEnded) {
			return err
		} else if err != nil && ctx.Err() == nil {
			slog.Warn("the mirror cannot look for streams, and tries again", "error", err)
		}
		for _, status := range statuses {
			if !isFollowed[status] {
				isFollowed[status] = true
				followers.Go(func() { m.followStream(ctx, status) })
			}
		}
		if !contextutil.Sleep(ctx, time.Until(startTime.Add(discoveryInterval))) {
			return nil
		}
	}
}

// discoverStreams returns the new streams of the cluster's nodes, and all streams once in streamListingInterval.
// A listing costs one request for each stream, so it only finds what the cluster record does not lead to.
func (m *Mirror) discoverStreams(ctx context.Context, listedAt *time.Time) (statuses []*streamStatus, err error) {
	startTime := time.Now()
	if err := m.target.CheckWritable(ctx); err != nil {
		return nil, err
	}
	record, err := clusterrecord.Read(ctx, m.source)
	if err != nil && !clusterrecord.IsLost(err) {
		return nil, fmt.Errorf("source: %w", err)
	}
	if len(record.Nodes) == 0 || startTime.Sub(*listedAt) >= streamListingInterval {
		if statuses, err = m.listStreams(ctx, listedAt.IsZero()); err != nil {
			return nil, err
		}
		*listedAt = startTime
	}
	err = parallel.ForEach(ctx, m.listNextStreams(record.Nodes), streamConcurrency, func(ctx context.Context, id chain.StreamID) error {
		etag, err := objectstore.ReadETag(ctx, m.source, register.CopyKeys(pack.IndexKey(id))[0])
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if etag != "" {
			statuses = append(statuses, m.addStream(id, startTime))
		}
		return err
	})
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err == nil {
		m.discoveredAt = startTime
	}
	return statuses, err
}

// listNextStreams returns the stream after the last known one of each of nodes in the shard.
func (m *Mirror) listNextStreams(nodes []string) (ids []chain.StreamID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	lastNumbers := map[string]uint64{}
	for id := range m.streams {
		lastNumbers[id.Node] = max(lastNumbers[id.Node], id.Number)
	}
	for _, node := range nodes {
		if id := (chain.StreamID{Node: node, Number: lastNumbers[node] + 1}); m.options.Shard.hasStream(id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// addStream returns the status of id. It needs the mutex.
func (m *Mirror) addStream(id chain.StreamID, noticedAt time.Time) *streamStatus {
	if m.streams[id] == nil {
		m.streams[id] = &streamStatus{
			id: id, directories: map[mirrorindex.Cursor]*pack.Pack{}, urgent: map[chain.TenantID]bool{}, copiedAt: noticedAt,
			bundleTenants: map[string][]chain.TenantID{},
		}
	}
	return m.streams[id]
}

func (m *Mirror) followStream(ctx context.Context, status *streamStatus) {
	var scrubber sync.WaitGroup
	defer status.damagedObjectCount.Store(0)
	defer scrubber.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	scrubber.Go(func() { m.followPieceScrubs(ctx, status) })
	for !status.isFinished {
		nextTime := time.Now().Add(roundInterval)
		if err := m.syncStream(ctx, status); err != nil && ctx.Err() == nil {
			slog.Warn("the mirror cannot copy packs, and tries again", "error", err)
			nextTime = time.Now().Add(retryInterval)
		}
		if !contextutil.Sleep(ctx, time.Until(nextTime)) {
			return
		}
	}
}
