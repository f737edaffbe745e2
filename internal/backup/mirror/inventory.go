package mirror

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// inventory is what a store that does not change may hold: what a listing shows, and what
// those records reference, since the listing may lack the objects of the last seconds.
type inventory struct {
	store  objectstore.Store
	listed map[string]objectstore.ObjectInfo

	mutex sync.Mutex
	// objects has a checksum only for what a manifest references, and a size only for that and what is listed.
	objects map[string]chain.ObjectRef
	// isReferenced has the objects of manifests and their branches, and hasPiece those with the pieces of stream indexes.
	isReferenced, hasPiece keySet
	// isMarked has the objects whose damage a manifest records, and those that only a branch has, which no owner repairs.
	isMarked keySet
	pieces   map[chain.TenantID][]inventoryPiece
	// manifestsByKey has each valid manifest under the keys of both copies.
	manifestsByKey map[string]*catalog.Stored
	// The values of tenants and streams are true once that record has been read.
	tenants map[chain.TenantID]bool
	streams map[chain.StreamID]bool
}

// inventoryPiece is a piece of a stream's index, and the keys of its objects.
type inventoryPiece struct {
	pack.Piece
	keys []string
}

// listCopiedObjects returns the listed objects of the kinds that are copied.
func listCopiedObjects(ctx context.Context, store objectstore.Store) (map[string]objectstore.ObjectInfo, error) {
	objects := map[string]objectstore.ObjectInfo{}
	for object, err := range store.List(ctx, "", "") {
		if err != nil {
			return nil, fmt.Errorf("list the store: %w", err)
		}
		if kind, isKnown := layout.ClassifyKey(object.Key); isKnown && kind.CopyOrder != layout.NotCopied {
			objects[object.Key] = object
		}
	}
	return objects, nil
}

func takeInventory(ctx context.Context, store objectstore.Store, nodes []string) (*inventory, error) {
	listed, err := listCopiedObjects(ctx, store)
	if err != nil {
		return nil, err
	}
	x := &inventory{
		isReferenced: keySet{}, hasPiece: keySet{}, isMarked: keySet{}, pieces: map[chain.TenantID][]inventoryPiece{},
		store: store, listed: listed, objects: map[string]chain.ObjectRef{}, manifestsByKey: map[string]*catalog.Stored{},
		tenants: map[chain.TenantID]bool{}, streams: map[chain.StreamID]bool{},
	}
	for key, object := range listed {
		x.objects[key] = chain.ObjectRef{Key: key, Size: object.Size}
		var id chain.TenantID
		if streamID, isStream := stream.ParseStreamOfKey(key); isStream {
			x.streams[streamID] = false
		} else if layout.Manifest.Matches(key) && id.UnmarshalText([]byte(strings.Split(key, "/")[1])) == nil {
			x.tenants[id] = false
		}
	}
	for _, node := range nodes {
		x.addKeys(append(register.CopyKeys(layout.NodeRecord.FormatKey(node)), layout.StopMarker.FormatKey(node))...)
		x.streams[chain.StreamID{Node: node, Number: 1}] = false
	}
	for {
		tenants, streams := takeUnread(x.tenants), takeUnread(x.streams)
		if len(tenants)+len(streams) == 0 {
			return x, nil
		}
		if err := parallel.ForEach(ctx, streams, copyConcurrency, x.addStream); err != nil {
			return nil, err
		}
		if err := parallel.ForEach(ctx, tenants, copyConcurrency, x.addTenant); err != nil {
			return nil, err
		}
	}
}

func takeUnread[ID comparable](isRead map[ID]bool) []ID {
	ids := slices.DeleteFunc(slices.Collect(maps.Keys(isRead)), func(id ID) bool { return isRead[id] })
	for _, id := range ids {
		isRead[id] = true
	}
	return ids
}

// addKeys needs the mutex.
func (x *inventory) addKeys(keys ...string) {
	for _, key := range keys {
		if _, isKnown := x.objects[key]; !isKnown {
			x.objects[key] = chain.ObjectRef{Key: key}
		}
	}
}

func (x *inventory) addTenant(ctx context.Context, id chain.TenantID) error {
	current, err := catalog.ReadManifest(ctx, x.store, id)
	if failure.IsDamage(err) {
		return nil // Its listed objects are copied as they are.
	}
	objects, branchObjects := objectSet{}, objectSet{}
	if err == nil {
		err = objects.addObjects(ctx, x.store, current.Manifest, nil)
	}
	if err == nil {
		err = branchObjects.addBranchObjects(ctx, x.store, current.Manifest)
	}
	if err != nil {
		return err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for key, object := range branchObjects {
		x.objects[key], x.isReferenced[key], x.isMarked[key] = object.ObjectRef, true, true
	}
	for key, object := range objects {
		x.objects[key], x.isReferenced[key], x.isMarked[key] = object.ObjectRef, true, isKnownDamage(current.Manifest, object)
	}
	for _, mark := range current.Manifest.Damaged {
		x.isMarked[mark.Key] = true
	}
	for _, key := range register.CopyKeys(catalog.ManifestKey(id)) {
		x.addKeys(key)
		x.manifestsByKey[key] = current
	}
	if m := current.Manifest; m.GetState() != manifest.Fence {
		x.addKeys(append(register.CopyKeys(catalog.NameKey(m.Name)), catalog.HolderKey(m.Name))...)
		for _, owner := range append(slices.Clone(m.FormerOwners), m.Owner) {
			if !m.IsDormant() {
				addUnread(x.streams, owner.Stream)
			}
		}
	}
	return nil
}

func (x *inventory) addStream(ctx context.Context, id chain.StreamID) error {
	index, err := stream.ReadIndex(ctx, x.store, id)
	if stream.IsIndexLost(err) {
		return nil
	} else if err != nil {
		return err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	addUnread(x.streams, chain.StreamID{Node: id.Node, Number: id.Number + 1})
	x.addKeys(append(register.CopyKeys(pack.IndexKey(id)), pack.AbandonmentKey(id), pack.CollectionKey(id))...)
	for _, seal := range index.Seals {
		x.addKeys(seal.Key(id))
	}
	for _, run := range index.Runs {
		for sequence := run.First; sequence <= run.Last; sequence++ {
			x.addKeys(pack.ID{Epoch: run.Epoch, Sequence: sequence}.Key(id))
		}
	}
	for tenantID, tenant := range index.Tenants {
		addUnread(x.tenants, tenantID)
		for _, attachment := range append(slices.Clone(tenant.Former), tenant.Attachment) {
			for _, piece := range attachment.Pieces {
				x.addPiece(id, tenantID, piece)
			}
		}
	}
	return nil
}

// addPiece needs the mutex.
func (x *inventory) addPiece(id chain.StreamID, tenant chain.TenantID, piece pack.Piece) {
	keys := []string{piece.Pack.Key(id)}
	if piece.Segment != nil {
		keys = nil
		for _, object := range piece.Segment.Objects {
			x.objects[object.Key], keys = object, append(keys, object.Key)
		}
	}
	x.addKeys(keys...)
	for _, key := range keys {
		x.hasPiece[key] = true
	}
	x.pieces[tenant] = append(x.pieces[tenant], inventoryPiece{piece, keys})
}

func addUnread[ID comparable](isRead map[ID]bool, id ID) {
	if _, isKnown := isRead[id]; !isKnown {
		isRead[id] = false
	}
}
