package segmentstore

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"runtime"
	"strconv"
	"sync"

	"github.com/zeebo/xxh3"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/block"
	"bilberry.dev/bilberry/internal/format/segment"
)

const maxEncoderCount = 16

type pendingBlock struct {
	builder segment.BlockBuilder
	digest  recordDigest
	encoded []byte
}

var pendingBlocks = sync.Pool{New: func() any { return &pendingBlock{} }}

func newPendingBlock() *pendingBlock {
	pending := pendingBlocks.Get().(*pendingBlock)
	pending.builder.Reset()
	pending.digest.hasher.Reset()
	return pending
}

type encodedBlock struct {
	data                []byte
	entry               segment.Entry
	rawSize, patchCount int
}

type encodedBlocks = iter.Seq2[encodedBlock, error]

func (b encodedBlock) addTo(section *segment.Section) {
	section.Size += int64(len(b.data))
	section.RawBytes += int64(b.rawSize)
	section.PatchCount += int64(b.patchCount)
}

// encodeBlocks compresses records concurrently. It yields a block only after
// the restore decoder has returned the same records from it.
func encodeBlocks(
	ctx context.Context, tenant chain.TenantID, records chain.Records, throttle parallel.Throttle,
) encodedBlocks {
	window := parallel.Window[*pendingBlock]{Capacity: min(maxEncoderCount, runtime.GOMAXPROCS(0))}
	return parallel.Map(ctx, groupRecords(records), window, func(ctx context.Context, pending *pendingBlock) (encodedBlock, error) {
		defer pendingBlocks.Put(pending)
		encoded := encodedBlock{rawSize: pending.builder.RawSize(), patchCount: pending.builder.PatchCount()}
		err := parallel.RunThrottled(ctx, throttle, encoded.rawSize, func() error {
			pending.encoded, encoded.entry = pending.builder.AppendBlock(pending.encoded[:0], block.History, tenant)
			encoded.data = bytes.Clone(pending.encoded)
			return checkBlock(encoded.data, pending.digest.hasher.Sum128())
		})
		return encoded, err
	})
}

func groupRecords(records chain.Records) iter.Seq2[*pendingBlock, error] {
	return func(yield func(*pendingBlock, error) bool) {
		pending := newPendingBlock()
		for record, err := range records {
			if err != nil {
				yield(nil, err)
				return
			}
			if pending.builder.IsFull() {
				if !yield(pending, nil) {
					return
				}
				pending = newPendingBlock()
			}
			pending.builder.Add(record)
			pending.digest.addRecord(record)
		}
		yield(pending, nil)
	}
}

func checkBlock(data []byte, expected xxh3.Uint128) error {
	parsed, err := block.Parse(data)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNotEquivalent, err)
	}
	records, err := segment.DecodeBlock(parsed)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNotEquivalent, err)
	}
	var digest recordDigest
	for _, record := range records {
		digest.addRecord(record)
	}
	if digest.hasher.Sum128() != expected {
		return fmt.Errorf("%w: block of txids %d to %d decodes to other records", ErrNotEquivalent, parsed.First, parsed.Last)
	}
	return nil
}

// recordDigest hashes records without using the block encoding.
type recordDigest struct {
	hasher xxh3.Hasher
	buffer []byte
}

func (d *recordDigest) addRecord(record chain.Record) {
	if !record.Final {
		record.Time, record.Checksum, record.Summary = 0, chain.Checksum{}, chain.Summary{}
	}
	d.buffer = strconv.AppendBool(chain.AppendPosition(d.buffer[:0], record.Position), record.Final)
	d.buffer = binary.BigEndian.AppendUint64(d.buffer, uint64(record.Part)<<32|uint64(len(record.Patches)))
	for _, patch := range record.Patches {
		d.buffer = binary.BigEndian.AppendUint32(d.buffer, patch.Page)
		d.buffer = binary.BigEndian.AppendUint64(d.buffer, xxh3.Hash(patch.Data))
	}
	d.buffer = binary.BigEndian.AppendUint32(chain.AppendString(d.buffer, record.Summary.Changes), record.Summary.PageCount)
	_, _ = d.hasher.Write(d.buffer) // Hasher.Write never returns an error.
}
