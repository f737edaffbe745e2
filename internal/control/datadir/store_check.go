package datadir

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/localcopy"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// ErrWrongStore reports a store that lacks what the data directory knows of it. A node that went
// on would take the store for the truth, and replace or remove newer databases and logs.
var ErrWrongStore = errors.New("data_dir does not belong to this store")

func (b *Binding) newWrongStoreError(format string, arguments ...any) error {
	previous := ""
	if url := b.GetState().StoreURL; url != "" && url != b.settings.StoreURL {
		previous = ", and was " + url
	}
	return fmt.Errorf("%w: %s; store_url is %s%s. Nothing in %s was changed. Keep it, since it may hold the only "+
		"copy of its tenants, and correct store_url or put the store's objects back",
		ErrWrongStore, fmt.Sprintf(format, arguments...), b.settings.StoreURL, previous, b.settings.DataDir)
}

// CheckStore returns ErrWrongStore if store is empty, another cluster's or an outdated copy. It only reads.
// stored is the node's record in store, or zero.
func (b *Binding) CheckStore(ctx context.Context, store objectstore.Store, stored cluster.Record) error {
	state := b.GetState()
	if state.RegistrationID == "" || state.RegistrationID != stored.RegistrationID {
		if err := b.checkTenants(ctx, store, state, stored); err != nil {
			return err
		}
	}
	if state.Stream.Number == 0 {
		return nil
	}
	return b.checkStream(ctx, store, state, stored)
}

// checkTenants identifies the cluster by its tenants, whose ids are random. The registration cannot
// if the first release wrote the record or the directory, or if the record has been destroyed.
func (b *Binding) checkTenants(ctx context.Context, store objectstore.Store, state State, stored cluster.Record) error {
	tenants, err := localcopy.ListCreatedTenants(b.files, b.settings.DataDir)
	if err != nil {
		return err
	}
	if len(tenants) == 0 {
		if state.RegistrationID != "" && stored.RegistrationID != "" {
			return b.newWrongStoreError("node %q is registered there as %s, expected %s",
				b.settings.NodeID, stored.RegistrationID, state.RegistrationID)
		}
		return nil
	}
	for _, id := range tenants {
		if _, err := register.Read(ctx, store, catalog.ManifestKey(id)); err == nil || failure.IsDamage(err) {
			return nil
		} else if !errors.Is(err, objectstore.ErrNotFound) {
			return err
		}
		for _, err := range store.List(ctx, id.KeyPrefix(), "") {
			return err // The tenant has lost its manifest, or its creation was interrupted.
		}
	}
	return b.newWrongStoreError("the store has none of the directory's %d tenants, such as %s", len(tenants), tenants[0])
}

func (b *Binding) checkStream(ctx context.Context, store objectstore.Store, state State, stored cluster.Record) error {
	position := state.Stream
	id := chain.StreamID{Node: b.settings.NodeID, Number: position.Number}
	// A pack that is absent at the same URL is lost, and recovery from the logs replaces it.
	readIndex, expectedMark := stream.ReadIndex, position.StoredMark
	if state.StoreURL != b.settings.StoreURL {
		readIndex, expectedMark = stream.ReadPublishedIndex, position.PublishedMark
	}
	index, err := readIndex(ctx, store, id)
	switch {
	case errors.Is(err, objectstore.ErrNotFound) && stored.StreamNumber < id.Number:
		return b.newWrongStoreError("the store has no stream %s, so it is empty or an outdated copy", id)
	case stream.IsIndexLost(err):
		return nil // The index is destroyed. If it is the node's newest, recovery stops at it.
	case err != nil:
		return err
	case index.WriterID == 0:
		return nil // An operator has had the index rebuilt, from packs of which the newest may have been collected.
	}
	if state.StoreURL == b.settings.StoreURL && !index.IsSealed(position.Epoch) &&
		(index.Epoch < position.Epoch || index.Mark < expectedMark) {
		// If only the index is rolled back, a recovery advances it from the packs and the logs.
		slot := pack.ID{Epoch: position.Epoch, Sequence: expectedMark}
		if isStored, err := stream.HasSlotFrom(ctx, store, id, slot, position.IsOpen); isStored || err != nil {
			return err
		}
		if position.AwaitsFirstPack && index.State == pack.StateAbandoned && index.Epoch+1 == position.Epoch {
			return nil // The tenants have failed over from the last epoch in which they were served.
		}
	}
	if index.Epoch < position.Epoch {
		return b.newWrongStoreError("stream %s is in epoch %d, expected at least %d, so the store is an outdated copy",
			id, index.Epoch, position.Epoch)
	}
	if position.IsOpen && index.IsSealed(position.Epoch) {
		// A seal that another node wrote to an outdated copy takes the slot of a missing pack.
		expectedMark = max(expectedMark, position.StoredMark+1)
	}
	if mark, found := FindMark(index, position.Epoch); found && mark < expectedMark {
		return b.newWrongStoreError("epoch %d of stream %s ends at pack %d, expected at least %d, so the store is an outdated copy",
			position.Epoch, id, mark, expectedMark)
	}
	if hasOtherWriter(index, position) {
		return b.newWrongStoreError("epoch %d of stream %s was written from another data_dir, so the store is a clone on which other nodes have run",
			position.Epoch, id)
	}
	return nil
}

// hasOtherWriter reports whether the epoch of position is, in index, not the one that this data directory wrote.
func hasOtherWriter(index pack.Index, position StreamPosition) bool {
	if index.Epoch == position.Epoch {
		return position.WriterID != 0 && index.WriterID != position.WriterID && index.WriterID != stream.UnknownWriterID
	}
	mark, found := FindMark(index, position.Epoch)
	return found && position.HasStopMarker && mark != position.StoredMark
}

// FindMark returns the sequence of the last pack of epoch that index covers.
func FindMark(index pack.Index, epoch uint64) (mark uint64, found bool) {
	for _, seal := range index.Seals {
		if seal.Epoch == epoch {
			return seal.Sequence, true
		}
	}
	return index.Mark, index.Epoch == epoch
}

// CheckPeers returns an error while former peers use a clone of the bucket that has kept its anchors, or this node does.
// No content shows which is the original, and each side would take over the tenants of the other.
func (b *Binding) CheckPeers(peers cluster.Reachability) error {
	knownPeers := b.GetState().PeerNodes
	isKnown := func(node string) bool { return slices.Contains(knownPeers, node) }
	formerPeers := slices.DeleteFunc(slices.Clone(peers.ClonedStoreNodes), func(node string) bool { return !isKnown(node) })
	// Among nodes that all start, the smaller side waits, and so do equal ones.
	if len(formerPeers) > len(peers.AnsweredNodes) || slices.ContainsFunc(peers.JoinedElsewhereNodes, isKnown) {
		return fmt.Errorf("nodes %q used this node's store, but store_url now leads them and this node to different stores; "+
			"correct store_url here, or stop those nodes if their store is the wrong one", formerPeers)
	}
	return nil
}

// FindUnsealedLog returns the epoch of the newest own log that has files, unless a clean stop has recorded its seal.
func (b *Binding) FindUnsealedLog() (position StreamPosition, isFound bool, err error) {
	names, err := b.listDirectory("log")
	if err != nil {
		return position, false, err
	}
	for _, name := range slices.Backward(names) {
		if _, err := fmt.Sscanf(name, "%d-%d", &position.Number, &position.Epoch); err != nil {
			continue
		}
		if files, err := b.listDirectory(filepath.Join("log", name)); err != nil {
			return position, false, err
		} else if len(files) > 0 {
			saved := b.GetState().Stream
			isSealed := !saved.IsOpen && saved.StoredMark > 0 && saved.Number == position.Number && saved.Epoch >= position.Epoch
			return position, !isSealed, nil
		}
	}
	return position, false, nil
}
