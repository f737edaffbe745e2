package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// A node that begins to work on a copy of its bucket leaves a marker in the former one. A rehearsal on a cloned disk does
// the same, so all markers end once one of their nodes starts on the former bucket with its own data directory.

const (
	moveMarkerPrefix = "store-moves/"
	// latestMoveMarkerKey holds a copy of the marker that was written last, for a node whose listing is stale.
	latestMoveMarkerKey = moveMarkerPrefix + "latest/marker"
)

var errMayHaveMoved = errors.New("the cluster may have moved to another store")

// MoveMarker states that a node has left the store after Epoch of its Stream.
type MoveMarker struct {
	Stream chain.StreamID `json:"stream"`
	Epoch  uint64         `json:"epoch"`
}

func (m MoveMarker) getKey() string {
	return fmt.Sprintf("%s%s/%d-%d", moveMarkerPrefix, m.Stream.Node, m.Stream.Number, m.Epoch)
}

func listMoveMarkers(ctx context.Context, store objectstore.Store) (markers []MoveMarker, _ error) {
	for object, err := range store.List(ctx, moveMarkerPrefix, "") {
		if err != nil {
			return nil, fmt.Errorf("list the markers of a bucket move: %w", err)
		}
		node, position, _ := strings.Cut(strings.TrimPrefix(object.Key, moveMarkerPrefix), "/")
		marker := MoveMarker{Stream: chain.StreamID{Node: node}}
		if _, err := fmt.Sscanf(position, "%d-%d", &marker.Stream.Number, &marker.Epoch); err == nil && marker.getKey() == object.Key {
			markers = append(markers, marker)
		}
	}
	return markers, nil
}

// findMoveMarkers returns the listed markers, or else the latest one, unless that is absent or damaged.
func findMoveMarkers(ctx context.Context, store objectstore.Store) ([]MoveMarker, error) {
	waitForLatest := parallel.Start(func() (objectstore.Object, error) { return store.Get(ctx, latestMoveMarkerKey) })
	markers, listErr := listMoveMarkers(ctx, store)
	object, err := waitForLatest()
	var latest MoveMarker
	switch {
	case listErr != nil || len(markers) > 0:
		return markers, listErr
	case err != nil && !failure.IsDamage(objectstore.ClassifyReadError(latestMoveMarkerKey, err)):
		return nil, fmt.Errorf("read the marker of a bucket move: %w", err)
	case json.Unmarshal(object.Data, &latest) == nil && latest.Stream.Node != "":
		return []MoveMarker{latest}, nil
	}
	return nil, nil
}

// MarkFormerStore writes marker, of this registered node, to former if the node's stream ends there with that sealed epoch.
// It writes nothing if former is another name of this node's store, is another cluster's, or has failed the node over.
func (m *Membership) MarkFormerStore(ctx context.Context, former objectstore.Store, marker MoveMarker) error {
	record, err := readRecord(ctx, former, m.nodeID)
	if err != nil || record.ProcessID == m.processID || record.RegistrationID != m.Self().RegistrationID ||
		record.Removed || record.Stream() != marker.Stream {
		return err
	}
	index, err := stream.ReadIndex(ctx, former, marker.Stream)
	if err != nil || index.Epoch != marker.Epoch || index.State != pack.StateSealed {
		return err
	}
	data, err := json.Marshal(marker)
	if err == nil {
		_, err = former.Put(ctx, marker.getKey(), data, objectstore.PutOptions{IfAbsent: true})
	}
	if err == nil || errors.Is(err, objectstore.ErrPreconditionFailed) {
		_, err = former.Put(ctx, latestMoveMarkerKey, data, objectstore.PutOptions{})
	}
	return err
}

// CheckMoveMarkers returns an error if other nodes have left this store, and this node has not. It must precede
// the registration. A new node is refused too, since it would take over the tenants of the nodes that have left.
// So is a marked node unless hasBinding: only the data directory that wrote the marked epoch shows that a clone wrote the marker.
func (m *Membership) CheckMoveMarkers(ctx context.Context, hasBinding bool) error {
	markers, err := findMoveMarkers(ctx, m.store)
	if err != nil || len(markers) == 0 {
		return err
	}
	var nodes []string
	for _, marker := range markers {
		nodes = append(nodes, marker.Stream.Node)
	}
	isInUse := hasBinding && slices.Contains(nodes, m.nodeID)
	for index := 0; !isInUse && index < min(len(markers), neighborCount); index++ {
		if isInUse, err = m.hasContinuedAfter(ctx, markers[index]); err != nil {
			return err
		}
	}
	if !isInUse {
		return fmt.Errorf("%w: nodes %q have left this one for a copy. Correct store_url. "+
			"If the copy is not in use, start one of those nodes on this store with its own data_dir, or delete the objects in %s",
			errMayHaveMoved, nodes, m.store.BucketKey(moveMarkerPrefix))
	}
	if err := m.deleteMoveMarkers(ctx, markers); err != nil {
		slog.Warn("deleting the markers of a bucket move failed", "error", err)
	}
	return nil
}

func (m *Membership) deleteMoveMarkers(ctx context.Context, markers []MoveMarker) error {
	var keys []string
	for _, marker := range markers {
		keys = append(keys, marker.getKey())
	}
	return m.store.Delete(ctx, append(keys, latestMoveMarkerKey)...)
}

// checkStreamHasNotMoved is CheckMoveMarkers, if the store has marker. A node that was paused during a move does not register again.
// hasSeenStop is set if the marked node may have told this one of its stop. If this node has run on its store ever since,
// then a clone wrote marker: without it the stream would be abandoned now, however soon a real move followed.
func (m *Membership) checkStreamHasNotMoved(ctx context.Context, marker MoveMarker, hasSeenStop bool) error {
	if _, err := m.store.Get(ctx, marker.getKey()); errors.Is(err, objectstore.ErrNotFound) {
		return nil
	}
	err := m.CheckMoveMarkers(ctx, true)
	if !errors.Is(err, errMayHaveMoved) || !hasSeenStop || errors.Is(m.getMember(marker.Stream.Node).probeErr, peer.ErrOtherStore) {
		return err
	}
	if stored, readErr := m.ReadOwnRecord(ctx); readErr != nil || stored.Removed || !m.isUninterrupted() {
		return err
	}
	slog.Warn("the move marker of a stopped node is taken for that of a rehearsal, and deleted", "stream", marker.Stream)
	return m.deleteMoveMarkers(ctx, []MoveMarker{marker})
}

// hasContinuedAfter reports whether the node of marker has a later epoch or stream in this store.
func (m *Membership) hasContinuedAfter(ctx context.Context, marker MoveMarker) (bool, error) {
	record, err := readOrRebuildRecord(ctx, m.store, marker.Stream.Node)
	var index pack.Index
	if err == nil {
		index, err = stream.ReadIndex(ctx, m.store, marker.Stream)
	}
	if isLost(err) || failure.CodeOf(err) == failure.NotFound {
		err = nil
	}
	return record.StreamNumber > marker.Stream.Number || index.Epoch > marker.Epoch, err
}
