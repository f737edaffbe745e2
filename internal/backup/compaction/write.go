// Package compaction turns a tenant's stream pieces into level-1 segments and
// merges segments into levels 2 and 3. Every level keeps every transaction.
//
// Planning is pure, uploads read only immutable inputs, and the functions that
// change a manifest check that their inputs are still current.
package compaction

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/segmentstore"
)

// ErrStale reports that the manifest no longer holds the inputs of a change.
var ErrStale = errors.New("the inputs of the compaction are no longer current")

// Writer uploads one tenant's compacted segments.
type Writer struct {
	Store   objectstore.Store
	Tenant  chain.TenantID
	Options segmentstore.UploadOptions
}

// WriteSegment stores records, which must end at lastTxid. Its inputs are deleted
// after the commit, so it also reads the stored segment back and compares it with them.
func (w Writer) WriteSegment(
	ctx context.Context, level int, records chain.Records, lastTxid chain.Txid,
) (segment.Ref, error) {
	options := w.Options
	options.Level, options.Merge = level, true
	inputHash, outputHash := xxh3.New(), xxh3.New()
	ref, err := segmentstore.Upload(ctx, w.Store, w.Tenant, hashRecords(inputHash, records), options)
	if err != nil {
		return segment.Ref{}, err
	}
	for _, err := range hashRecords(outputHash, segmentstore.ReadRecords(ctx, w.Store, w.Tenant, ref)) {
		if err != nil {
			// The output is unreferenced, so the error must not be classified as damage to the backup.
			return segment.Ref{}, fmt.Errorf("read back segment %s: %s", ref.Objects[0].Key, err.Error())
		}
	}
	if ref.Last.Txid != lastTxid || inputHash.Sum128() != outputHash.Sum128() {
		return segment.Ref{}, fmt.Errorf("%w: stored txids %d to %d, expected the input through txid %d",
			segmentstore.ErrNotEquivalent, ref.FirstTxid, ref.Last.Txid, lastTxid)
	}
	return ref, nil
}

// hashRecords yields records and adds them to hash. The result does not depend
// on how a transaction is split into parts.
func hashRecords(hash *xxh3.Hasher, records chain.Records) chain.Records {
	return func(yield func(chain.Record, error) bool) {
		var buffer []byte
		for record, err := range records {
			buffer = buffer[:0]
			for _, patch := range record.Patches {
				buffer = binary.BigEndian.AppendUint32(buffer, patch.Page)
				buffer = append(binary.AppendUvarint(buffer, uint64(len(patch.Data))), patch.Data...)
			}
			if record.Final {
				buffer = chain.AppendPosition(buffer, record.Position)
			}
			_, _ = hash.Write(buffer) // A hash never returns an error.
			if !yield(record, err) {
				return
			}
		}
	}
}
