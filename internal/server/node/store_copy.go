package node

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/stopmarker"
)

// A copy of the bucket may have a node's whole stream and still be incomplete. At a new store_url, an owner therefore
// checks its tenants. The other nodes must refuse the copy too, or they would write to it and fail those tenants over.
// So each clean stop leaves a marker that sorts after all data, which an interrupted copy in key order lacks.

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
	for id, version := range state.Manifests {
		check(func() error { return checkTenantCopy(ctx, store, id, version) })
	}
	return group.Wait()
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
func checkTenantCopy(ctx context.Context, store objectstore.Store, id chain.TenantID, known manifest.Version) error {
	current, err := catalog.ReadManifest(ctx, store, id)
	if err != nil {
		return err
	}
	if err := current.CheckNotBefore(known); err != nil {
		return err
	}
	m, findings := current.Manifest, verify.Findings{}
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
