// Package segmentstore writes segments to the object store and reads them back.
package segmentstore

import (
	"context"
	"errors"
	"fmt"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/format/block"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// ErrNotEquivalent reports that the output of Upload differed from its input.
var ErrNotEquivalent = errors.New("encoded segment is not equivalent to its input")

// UploadOptions configures Upload.
type UploadOptions struct {
	Level int
	// PageSize is required with Merge.
	PageSize int
	// Merge adds a merged section if it at least halves the cost of replay.
	Merge    bool
	Throttle parallel.Throttle
	// TempDirectory receives the spill file of a large merge. The default is os.TempDir.
	TempDirectory string
	// FS holds TempDirectory. The default is vfs.OS.
	FS vfs.FS
	// ObjectSize is the size in bytes at which the segment continues in another object. The default
	// is 32 MiB, and 4 MiB for the first 64 objects of level 0.
	ObjectSize int
	// BlockSize is the uncompressed size in bytes of a layer's blocks. The default is layer.DefaultBlockSize.
	BlockSize int
	// Compose replaces patch.Compose, so that a test can inject a wrong merge.
	Compose func(dst, first, second []byte, pageSize int) ([]byte, error)
}

// Upload stores records, one or more consecutive whole transactions, as a
// segment. It streams, and returns only once every object is confirmed and
// every block was decoded and compared with its input. After an error, objects
// that were already stored are unreferenced garbage.
func Upload(ctx context.Context, store objectstore.Store, tenant chain.TenantID, records chain.Records, options UploadOptions) (segment.Ref, error) {
	if options.Merge && !chain.IsValidPageSize(options.PageSize) {
		return segment.Ref{}, fmt.Errorf("upload segment of tenant %s: Merge requires a valid PageSize, got %d", tenant, options.PageSize)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	current := &upload{tenant: tenant, options: options, ref: segment.Ref{Level: options.Level}}
	current.objects = newObjectWriter(store, options, cancel, func() string { return segment.NewKey(tenant, current.ref.FirstTxid) })
	current.merger = newMerger(options)
	defer current.merger.discardPatches()

	if err := current.writeSections(ctx, records); err != nil {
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
	merger  *merger
	// lacksHashes is set once a record had none.
	lacksHashes bool
}

func (u *upload) writeSections(ctx context.Context, records chain.Records) (err error) {
	history := encodeBlocks(ctx, u.tenant, block.History, u.observeRecords(records), u.options.Throttle)
	if u.ref.History, err = u.writeSection(ctx, history); err != nil {
		return err
	}
	u.ref.History.HasHashes = !u.lacksHashes
	merged, err := u.merger.encodeSection(ctx, u.tenant, u.ref)
	if err != nil {
		return err
	}
	if len(merged) > 0 {
		if u.ref.Merged, err = u.writeSection(ctx, parallel.FromSlice(merged)); err != nil {
			return err
		}
	}
	u.objects.flushObject(ctx)
	return nil
}

// observeRecords yields records after it has validated them, noted their range
// in u.ref and passed them to the merger.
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
				u.ref.FirstTxid, isFirst = record.Txid, false
			}
			if record.Final {
				if u.ref.Last = record.Position; record.Txid == u.ref.FirstTxid {
					u.ref.FirstTime = record.Time
				}
			}
			u.lacksHashes = u.lacksHashes || !record.HasHashes
			u.merger.addPatches(record.Patches)
			if !yield(record, nil) {
				return
			}
		}
		if err := checker.CheckEnd(); err != nil {
			yield(chain.Record{}, err)
		}
	}
}

func (u *upload) writeSection(ctx context.Context, blocks encodedBlocks) (segment.Section, error) {
	var section segment.Section
	var entries []segment.Entry
	for encoded, err := range blocks {
		if err != nil {
			return section, err
		}
		encoded.addTo(&section)
		entries = append(entries, encoded.entry)
		u.objects.writeBlock(ctx, encoded.data)
	}
	directory := segment.EncodeDirectory(u.tenant, entries)
	section.DirectorySize = int64(len(directory))
	u.objects.writeBlock(ctx, directory)
	return section, nil
}
