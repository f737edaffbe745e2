package simulation

// This file holds every use of the service's own code for reading the store.

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
	"bilberry.dev/bilberry/internal/tools/simulation/ledger"
)

// restoreFromStore restores point of the tenant of status from the store as it is now, and records that.
func (r *run) restoreFromStore(
	kind history.Kind, status *adminapi.TenantStatus, point chain.Point, basis *history.Call,
) *history.Call {
	call := &history.Call{Kind: kind, Name: status.Name, Tenant: status.ID, Point: point, Basis: basis}
	return r.runRestore(call, func(store objectstore.Store) (*restore.Reader, error) {
		return restore.Open(r.lifetime, store, status.ID)
	})
}

func (r *run) runRestore(call *history.Call, openReader func(objectstore.Store) (*restore.Reader, error)) *history.Call {
	const path = "/restored.sqlite"
	r.recorder.beginCall(call)
	files := memfs.NewDisk(0).NewProcess(nil)
	var result restore.Result
	var file []byte
	clocks := r.freezeClocks()
	reader, err := openReader(r.cluster.CloneStore())
	if err == nil {
		// A closed time must restore without clocks. With them, as in the restore command, a time after a seal does too.
		if call.Kind == history.RestoreTime {
			reader.UseClocks(clocks)
		}
		result, err = reader.ToFile(r.lifetime, call.Point, path, restore.Options{FS: files})
	}
	if err == nil {
		file, err = vfs.ReadFile(files, path)
	}
	if err == nil {
		call.State = r.inspectFile(call, adminapi.NewReceipt(result.Position), file)
	} else if entries, _ := files.ReadDir("/"); len(entries) > 0 {
		r.recorder.reportViolation("partial_file", "%s failed and left %s", call.DescribeRequest(), entries[0].Name())
	}
	r.recorder.endCall(call, err)
	return call
}

// freezeClocks returns clocks that stand still, as the content of a clone of the store does.
func (r *run) freezeClocks() restore.Clocks {
	localTime, storeTime := chain.TimeOf(r.clock.Now()), chain.TimeOf(r.cluster.ReadStoreClock().Truncate(time.Second))
	return restore.Clocks{Local: func() chain.Time { return localTime }, Store: func() chain.Time { return storeTime }}
}

// hasOtherChecksum reports whether the store has txid of the tenant id, with a checksum other than checksum.
func (r *run) hasOtherChecksum(id chain.TenantID, txid chain.Txid, checksum chain.Checksum) bool {
	reader, err := restore.Open(r.lifetime, r.cluster.CloneStore(), id)
	if err != nil {
		return false
	}
	position, err := reader.Resolve(r.lifetime, chain.AtTxid(txid))
	return err == nil && position.Checksum != checksum
}

// listLogNodes returns the owner of the tenant id and the replicas of its log, or nil if the store does not tell.
func (r *run) listLogNodes(id chain.TenantID) []string {
	store := r.cluster.CloneStore()
	current, err := catalog.ReadManifest(r.lifetime, store, id)
	if err != nil {
		return nil
	}
	streamID := current.Manifest.Owner.Stream
	index, err := stream.ReadIndex(r.lifetime, store, streamID)
	if err != nil {
		return nil
	}
	return append([]string{streamID.Node}, index.Replicas...)
}

// inspectFile checks a database file against its receipt and its own ledger.
func (r *run) inspectFile(call *history.Call, receipt adminapi.Receipt, file []byte) *history.State {
	state := newState(receipt)
	r.recorder.addCount("files_compared")
	if len(file) < chain.PageSizeFieldEnd || chain.SumPages(1, file, chain.DecodePageSize(file)) != receipt.Checksum {
		r.recorder.reportViolation("wrong_content", "the file of %s lacks the checksum of its receipt",
			call.DescribeRequest())
		return state
	}
	if cached, found := r.ledgers.Load(receipt.Checksum); found {
		state.Ledger = cached.(*ledger.Ledger)
		return state
	}
	content, err := ledger.ReadFile(file)
	if err != nil {
		r.recorder.reportViolation("wrong_content", "%s: %v", call.DescribeRequest(), err)
		return state
	}
	state.Ledger = &content
	r.ledgers.Store(receipt.Checksum, state.Ledger)
	return state
}

// readBinding returns the tenant to which both copies of the binding of name refer, or else zero.
func (r *run) readBinding(name string) chain.TenantID {
	store := r.cluster.CloneStore()
	if name == "" || !hasEqualCopies(r.lifetime, store, catalog.NameKey(name)) {
		return chain.TenantID{}
	}
	id, _ := catalog.ResolveName(r.lifetime, store, name)
	return id
}

// readManifest returns nil if the manifest of id is unreadable.
func (r *run) readManifest(id chain.TenantID) *manifest.Manifest {
	current, err := catalog.ReadManifest(r.lifetime, r.cluster.CloneStore(), id)
	if err != nil {
		return nil
	}
	return current.Manifest
}

func (r *run) listManifests() (manifests []*manifest.Manifest) {
	for _, key := range r.cluster.CloneStore().Keys() {
		if id, isTenantKey := parseTenantID(key); isTenantKey && strings.HasSuffix(key, "/manifest.0") {
			if current := r.readManifest(id); current != nil {
				manifests = append(manifests, current)
			}
		}
	}
	return manifests
}

func listHeldObjects(current *manifest.Manifest) (objects []chain.ObjectRef) {
	for _, generation := range current.Held {
		if generation.Snapshot != nil {
			objects = append(objects, generation.Snapshot.Chunks...)
			if list := generation.Snapshot.ChunkList; list != nil {
				objects = append(objects, *list)
			}
		}
		for _, ref := range generation.Segments {
			objects = append(objects, ref.Objects...)
		}
	}
	return objects
}

func hasEqualCopies(ctx context.Context, store objectstore.Store, key string) bool {
	first, firstErr := store.Get(ctx, key+".0")
	second, secondErr := store.Get(ctx, key+".1")
	return firstErr == nil && secondErr == nil && bytes.Equal(first.Data, second.Data)
}

func isRecordReadable(ctx context.Context, store objectstore.Store, key string) bool {
	_, err := register.Read(ctx, store, key)
	return err == nil
}

// parseStreamID takes the key of an object of a stream.
func parseStreamID(key string) chain.StreamID {
	parts := strings.Split(key, "/")
	number, _ := strconv.ParseUint(parts[2], 10, 64)
	return chain.StreamID{Node: parts[1], Number: number}
}

// isIndexBehind reports whether the stream index at key is readable in both stores, and covers less in store.
func isIndexBehind(ctx context.Context, store, other objectstore.Store, key string) bool {
	id := parseStreamID(key)
	index, err := stream.ReadIndex(ctx, store, id)
	otherIndex, otherErr := stream.ReadIndex(ctx, other, id)
	return err == nil && otherErr == nil &&
		cmp.Or(cmp.Compare(index.Epoch, otherIndex.Epoch), cmp.Compare(index.Mark, otherIndex.Mark)) < 0
}

// mayNeedStream reports whether the tenant id may have transactions in the stream whose index is at indexKey.
func (r *run) mayNeedStream(id chain.TenantID, indexKey string) bool {
	current := r.readManifest(id)
	return current == nil || slices.ContainsFunc(append(current.FormerOwners, current.Owner),
		func(owner manifest.Ownership) bool {
			return strings.HasPrefix(indexKey, owner.Stream.KeyPrefix())
		})
}
