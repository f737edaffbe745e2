// Package compaction turns a tenant's stream pieces into level-1 segments and
// merges segments into levels 2 and 3. Every level keeps every transaction. A
// segment is a layer, unless its records lack the hashes that a layer needs.
//
// Planning is pure, uploads read only immutable inputs, and the functions that
// change a manifest check that their inputs are still current.
package compaction

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"

	"github.com/zeebo/xxh3"

	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/layer"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/segmentstore"
)

const indexReadConcurrency = 16

// ErrStale reports that the manifest no longer holds the inputs of a change.
var ErrStale = errors.New("the inputs of the compaction are no longer current")

// Writer uploads one tenant's compacted segments. Their inputs are deleted after
// the commit, so it compares each output with them, and reads it back from the store.
type Writer struct {
	Store    objectstore.Store
	Tenant   chain.TenantID
	Throttle parallel.Throttle
}

// WriteSegments stores records, which must end at lastTxid, as consecutive segments. It may iterate them twice.
func (w Writer) WriteSegments(
	ctx context.Context, level int, records chain.Records, lastTxid chain.Txid,
) ([]segment.Ref, error) {
	refs, err := segmentstore.UploadLayers(ctx, w.Store, w.Tenant, records, w.buildOptions(level))
	switch {
	case errors.Is(err, layer.ErrUnbalanced):
		// Refusing the records would fill the log. A full restore of them checks the whole database.
		slog.Error("transactions are stored in txid order", "tenant_id", w.Tenant, "error", err)
		fallthrough
	case errors.Is(err, layer.ErrNoHashes):
		ref, err := w.WriteHistory(ctx, level, records, lastTxid)
		return []segment.Ref{ref}, err
	case err != nil:
		return nil, err
	}
	return refs, w.readBackLayers(ctx, refs, lastTxid)
}

// MergeSegments stores the segment that replaces inputs, which are either all layers or none.
func (w Writer) MergeSegments(ctx context.Context, level int, inputs []segment.Ref) (segment.Ref, error) {
	if !inputs[0].IsLayer() {
		parts := make([]chain.Records, len(inputs))
		for index, input := range inputs {
			parts[index] = segmentstore.ReadRecords(ctx, w.Store, w.Tenant, input)
		}
		return w.WriteHistory(ctx, level, ConcatRecords(parts), inputs[len(inputs)-1].Last.Txid)
	}
	// A repair merges garbage. The commit compares the output's last position with the manifest's.
	openLayer := func(ctx context.Context, input segment.Ref) (*segmentstore.Layer, error) {
		return segmentstore.OpenReplacedLayer(ctx, w.Store, input)
	}
	var layers []*segmentstore.Layer
	window := parallel.Window[segment.Ref]{Capacity: indexReadConcurrency}
	for opened, err := range parallel.Map(ctx, parallel.FromSlice(inputs), window, openLayer) {
		if err != nil {
			return segment.Ref{}, err
		}
		layers = append(layers, opened)
	}
	return w.mergeLayers(ctx, level, layers...)
}

func (w Writer) mergeLayers(ctx context.Context, level int, layers ...*segmentstore.Layer) (segment.Ref, error) {
	ref, err := segmentstore.MergeLayers(ctx, w.Store, w.Tenant, layers, w.buildOptions(level))
	if err != nil {
		return segment.Ref{}, err
	}
	return ref, w.readBackLayers(ctx, []segment.Ref{ref}, layers[len(layers)-1].Ref.Last.Txid)
}

func (w Writer) buildOptions(level int) segmentstore.UploadOptions {
	return segmentstore.UploadOptions{Level: level, Throttle: w.Throttle}
}

// readBackLayers only compares checksums, because the upload has decoded the same bytes.
func (w Writer) readBackLayers(ctx context.Context, refs []segment.Ref, lastTxid chain.Txid) error {
	if storedTxid := refs[len(refs)-1].Last.Txid; storedTxid != lastTxid {
		return fmt.Errorf("%w: the last txid is %d, expected %d", segmentstore.ErrNotEquivalent, storedTxid, lastTxid)
	}
	if err := verify.CheckSegments(ctx, w.Store, refs...); err != nil {
		return newReadBackError(err)
	}
	return nil
}

// newReadBackError does not wrap damage: the output is unreferenced, so its damage is not the backup's.
func newReadBackError(cause error) error {
	if failure.IsDamage(cause) {
		return fmt.Errorf("read back a new segment: %s", cause.Error())
	}
	return fmt.Errorf("read back a new segment: %w", cause)
}

// WriteHistory stores records, which must end at lastTxid, as one segment in txid order. That keeps their hashes.
func (w Writer) WriteHistory(
	ctx context.Context, level int, records chain.Records, lastTxid chain.Txid,
) (segment.Ref, error) {
	inputHash, outputHash := xxh3.New(), xxh3.New()
	ref, err := segmentstore.Upload(ctx, w.Store, w.Tenant, hashRecords(inputHash, records), w.buildOptions(level))
	if err != nil {
		return segment.Ref{}, err
	}
	for _, err := range hashRecords(outputHash, segmentstore.ReadRecords(ctx, w.Store, w.Tenant, ref)) {
		if err != nil {
			return segment.Ref{}, newReadBackError(err)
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
