package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/tenant"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/store/stopmarker"
)

// A copy of the bucket may have a node's whole stream and still be incomplete. At a new store_url, an owner therefore
// checks its tenants, and every node that nobody else has continued its stream there.
// Each clean stop leaves a marker that sorts after all data, which an interrupted copy in key order lacks.

const copyCheckConcurrency = 8

// checkCopy returns errWrongStore if store, which is at a new URL, lacks something that the node has left at the old one.
func (b *storeBinding) checkCopy(ctx context.Context, store objectstore.Store, state bindingState) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(copyCheckConcurrency)
	check := func(findOmission func() error) {
		group.Go(func() error {
			err := findOmission()
			if failure.IsDamage(err) {
				return b.newWrongStoreError("%v, so the store is an incomplete copy", err)
			}
			return err
		})
	}
	if state.Stream.HasStopMarker {
		check(func() error { return checkStopMarker(ctx, store, b.settings.NodeID, state.Stream) })
	}
	if b.hasNewURL() {
		check(func() error { return b.checkStreamCopy(ctx, store, state.Stream) })
	}
	for id, version := range state.Manifests {
		if !tenant.IsHandoffVersion(version) { // The new owner checks the others.
			check(func() error { return b.checkTenantCopy(ctx, store, id, version) })
		}
	}
	return group.Wait()
}

// checkStreamCopy returns errWrongStore if the node's stream continues after position, and damage if it lacks a pack.
func (b *storeBinding) checkStreamCopy(ctx context.Context, store objectstore.Store, position streamPosition) error {
	id := chain.StreamID{Node: b.settings.NodeID, Number: position.Number}
	index, err := stream.ReadIndex(ctx, store, id)
	switch {
	case errors.Is(err, objectstore.ErrNotFound):
		return failure.NewMissing(register.CopyKeys(pack.IndexKey(id))[0])
	case err != nil:
		return err
	case index.Epoch > position.Epoch:
		return b.newRehearsalError(fmt.Sprintf("epoch %d of stream %s", index.Epoch, id))
	}
	// The packs of an abandoned stream are collected by other nodes.
	if err := b.checkNoLaterPack(ctx, store, id, position.Epoch); err != nil || index.State == pack.StateAbandoned {
		return err
	}
	return checkPacksExist(ctx, store, id, index)
}

// checkNoLaterPack finds what a repeated copy leaves of a rehearsal if it overwrites objects, but deletes none.
func (b *storeBinding) checkNoLaterPack(ctx context.Context, store objectstore.Store, id chain.StreamID, epoch uint64) error {
	prefix := path.Dir(path.Clean(id.KeyPrefix())) + "/"
	for object, err := range store.List(ctx, prefix, "") {
		if err != nil {
			return err
		}
		name, _, _ := strings.Cut(strings.TrimPrefix(object.Key, prefix), "/")
		number, _ := strconv.ParseUint(name, 10, 64) // ParseKey rejects a key without a number.
		slot, isPack := pack.ParseKey(chain.StreamID{Node: id.Node, Number: number}, object.Key)
		if isPack && slices.Compare([]uint64{number, slot.Epoch}, []uint64{id.Number, epoch}) > 0 {
			return b.newRehearsalError("pack " + object.Key)
		}
	}
	return nil
}

// checkPacksExist returns damage if store lacks a pack with uncompacted transactions of an attached tenant.
func checkPacksExist(ctx context.Context, store objectstore.Store, id chain.StreamID, index pack.Index) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(copyCheckConcurrency)
	isChecked := map[pack.ID]bool{{}: true} // A piece without a pack is in a segment.
	for _, attachment := range index.Tenants {
		for _, piece := range attachment.Pieces {
			if !attachment.Attached || isChecked[piece.Pack] {
				continue
			}
			isChecked[piece.Pack] = true
			group.Go(func() error {
				_, err := store.Head(ctx, piece.Pack.Key(id))
				if errors.Is(err, objectstore.ErrNotFound) {
					return failure.NewMissing(piece.Pack.Key(id))
				}
				return err
			})
		}
	}
	return group.Wait()
}

func (b *storeBinding) newRehearsalError(description string) error {
	return b.newWrongStoreError("%s was written from another data_dir, so the store is a copy on which "+
		"another cluster has run, as in a rehearsal", description)
}

func checkStopMarker(ctx context.Context, store objectstore.Store, node string, expected streamPosition) error {
	_, err := objectstore.GetValidated(ctx, store, stopmarker.GetKey(node), func(data []byte) error {
		var stored stopmarker.Marker
		err := json.Unmarshal(data, &stored)
		if err == nil && slices.Compare([]uint64{stored.Number, stored.Epoch}, []uint64{expected.Number, expected.Epoch}) < 0 {
			return fmt.Errorf("it has epoch %d of stream %d, expected epoch %d of stream %d",
				stored.Epoch, stored.Number, expected.Epoch, expected.Number)
		}
		return err
	})
	return err
}

// checkTenantCopy returns damage unless store has the manifest of id at known or later, and the objects that it references.
// It returns errWrongStore for the marker of a later ownership, which would block the tenant's next claim.
func (b *storeBinding) checkTenantCopy(ctx context.Context, store objectstore.Store, id chain.TenantID, known manifest.Version) error {
	current, err := catalog.ReadManifest(ctx, store, id)
	if err != nil {
		return err
	}
	if err := current.CheckNotBefore(known); err != nil {
		return err
	}
	m, findings := current.Manifest, verify.Findings{}
	if err := catalog.CheckOwnershipNotRolledBack(ctx, store, m); failure.IsDamage(err) {
		return b.newRehearsalError("marker " + catalog.GetOwnershipMarkerKey(id, m.Owner.Epoch+1))
	} else if err != nil {
		return err
	}
	if err := catalog.CheckVersionBounds(ctx, store, current); failure.IsDamage(err) {
		return b.newRehearsalError("an object in " + catalog.GetBoundPrefix(id) + ", or " + catalog.GetFallbackBoundKey(id))
	} else if err != nil {
		return err
	}
	if !m.IsDeleted() && m.PendingName == nil {
		if _, err := register.Read(ctx, store, catalog.NameKey(m.Name)); errors.Is(err, objectstore.ErrNotFound) {
			return failure.NewMissing(register.CopyKeys(catalog.NameKey(m.Name))[0])
		} else if err != nil {
			return err
		}
	}
	unmarked := func(yield func(verify.Object, error) bool) {
		for object, err := range verify.ListObjects(ctx, store, m) {
			if (err != nil || !verify.IsMarked(m, object)) && !yield(object, err) {
				return
			}
		}
	}
	if err := findings.AuditObjects(ctx, store, id, unmarked); err != nil {
		return err
	}
	return findings.GetFirstError()
}

// checkNoPeerWorksElsewhere keeps even a majority waiting while a former peer works on another store.
// That peer may hold commits that this store lacks, and each side would take over the tenants of the other.
func (b *storeBinding) checkNoPeerWorksElsewhere(peers cluster.Reachability) error {
	formerPeers := b.getState().PeerNodes
	for _, node := range peers.JoinedElsewhereNodes {
		if slices.Contains(formerPeers, node) {
			return fmt.Errorf("node %q used this node's store and still runs, but store_url now leads it and this node to "+
				"different stores; correct store_url here, or stop that node if its store is the wrong one", node)
		}
	}
	return nil
}
