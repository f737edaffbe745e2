package simulation

// This file holds every use of the service's own code for reading the store.

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"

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
	const path = "/restored.sqlite"
	call := &history.Call{Kind: kind, Name: status.Name, Tenant: status.ID, Point: point, Basis: basis}
	r.recorder.beginCall(call)
	files := memfs.NewDisk(0).NewProcess(nil)
	var result restore.Result
	var file []byte
	reader, err := restore.Open(r.lifetime, r.cluster.CloneStore(), status.ID)
	if err == nil {
		result, err = reader.ToFile(r.lifetime, point, path, restore.Options{FS: files})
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

// isIndexBehind reports whether the stream index at key is readable in both stores, and covers less in store.
func isIndexBehind(ctx context.Context, store, other objectstore.Store, key string) bool {
	parts := strings.Split(key, "/")
	number, _ := strconv.ParseUint(parts[2], 10, 64)
	id := chain.StreamID{Node: parts[1], Number: number}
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
