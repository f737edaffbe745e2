// Package segmentstore writes segments to the object store and reads them back.
package segmentstore

import (
	"context"
	"errors"
	"fmt"
	"path"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// ErrNotEquivalent reports that the output of Upload differed from its input.
var ErrNotEquivalent = errors.New("encoded segment is not equivalent to its input")

// UploadOptions configures Upload, UploadLayers and MergeLayers.
type UploadOptions struct {
	Level    int
	Throttle parallel.Throttle
	// ObjectSize is the size in bytes at which the segment continues in another object. The default
	// is 32 MiB, and 4 MiB for the first 64 objects of level 0.
	ObjectSize int
	// BlockSize is the uncompressed size in bytes of a layer's blocks. The default is layer.DefaultBlockSize.
	BlockSize int
	// KeyPrefix, if set, replaces the directory of the tenant's segments in each key.
	KeyPrefix string
}

func (o UploadOptions) newKey(tenant chain.TenantID, firstTxid chain.Txid) string {
	key := segment.NewKey(tenant, firstTxid)
	if o.KeyPrefix != "" {
		return o.KeyPrefix + path.Base(key)
	}
	return key
}

// Upload stores records, one or more consecutive whole transactions, as a
// segment in txid order. It streams, and returns only once every object is confirmed and
// every block was decoded and compared with its input. After an error, objects
// that were already stored are unreferenced garbage.
func Upload(ctx context.Context, store objectstore.Store, tenant chain.TenantID, records chain.Records, options UploadOptions) (segment.Ref, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	current := &upload{tenant: tenant, options: options, ref: segment.Ref{Level: options.Level}}
	current.objects = newObjectWriter(store, options, cancel, func() string { return options.newKey(tenant, current.ref.FirstTxid) })

	if err := current.writeHistory(ctx, records); err != nil {
		cancel(err)
	}
	current.ref.Objects = current.objects.waitForObjects()
	if err := context.Cause(ctx); err != nil {
		return segment.Ref{}, fmt.Errorf("upload segment of tenant %s: %w", tenant, err)
	}
	return current.ref, nil
}

type upload struct {
	tenant  chain.TenantID
	options UploadOptions
	ref     segment.Ref
	objects *objectWriter
}

func (u *upload) writeHistory(ctx context.Context, records chain.Records) error {
	var entries []segment.Entry
	for encoded, err := range encodeBlocks(ctx, u.tenant, u.observeRecords(records), u.options.Throttle) {
		if err != nil {
			return err
		}
		encoded.addTo(&u.ref.History)
		entries = append(entries, encoded.entry)
		u.objects.writeBlock(ctx, encoded.data)
	}
	directory := segment.EncodeDirectory(u.tenant, entries)
	u.ref.History.DirectorySize = int64(len(directory))
	u.objects.writeBlock(ctx, directory)
	u.objects.flushObject(ctx)
	return nil
}

// observeRecords yields records after it has validated them and noted their range in u.ref.
func (u *upload) observeRecords(records chain.Records) chain.Records {
	return func(yield func(chain.Record, error) bool) {
		var checker segment.SequenceChecker
		isFirst := true
		for record, err := range records {
			if err == nil {
				err = checker.CheckRecord(record)
			}
			if err != nil {
				yield(chain.Record{}, err)
				return
			}
			if isFirst {
				u.ref.FirstTxid, u.ref.History.HasHashes, isFirst = record.Txid, true, false
			}
			if record.Final {
				if u.ref.Last = record.Position; record.Txid == u.ref.FirstTxid {
					u.ref.FirstTime = record.Time
				}
			}
			u.ref.History.HasHashes = u.ref.History.HasHashes && record.HasHashes
			if !yield(record, nil) {
				return
			}
		}
		if err := checker.CheckEnd(); err != nil {
			yield(chain.Record{}, err)
		}
	}
}
