package segment

import (
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/block"
)

// InlineEncoder encodes a level-0 segment for a pack: history blocks without a directory.
type InlineEncoder struct {
	tenant  chain.TenantID
	builder BlockBuilder
	encoded []byte
}

// Reset starts an empty segment of tenant.
func (e *InlineEncoder) Reset(tenant chain.TenantID) {
	e.tenant, e.encoded = tenant, e.encoded[:0]
	e.builder.Reset()
}

// Add copies record into the segment.
func (e *InlineEncoder) Add(record chain.Record) {
	if e.builder.IsFull() {
		e.encoded, _ = e.builder.AppendBlock(e.encoded, block.History, e.tenant)
		e.builder.Reset()
	}
	e.builder.Add(record)
}

// Finish appends the segment to dst. It appends nothing if no record was added.
func (e *InlineEncoder) Finish(dst []byte) []byte {
	if e.builder.RawSize() > 0 {
		dst, _ = e.builder.AppendBlock(append(dst, e.encoded...), block.History, e.tenant)
	}
	return dst
}

// DecodeInline yields the records that an InlineEncoder wrote for tenant. It
// validates every block's checksum before it yields the first record.
func DecodeInline(tenant chain.TenantID, data []byte) chain.Records {
	return parallel.Flatten(func(yield func([]chain.Record, error) bool) {
		blocks, err := block.ParseAll(data, block.History, tenant)
		if err != nil {
			yield(nil, err)
			return
		}
		for _, encoded := range blocks {
			if !yield(DecodeBlock(encoded)) {
				return
			}
		}
	})
}
