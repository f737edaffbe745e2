package segmentstore

import (
	"context"
	"fmt"
	"math"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/block"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// maxSpanSize is the most stored bytes that one range GET reads. At 90 MB/s per
// connection they take less time than a further round trip.
const maxSpanSize = 2 << 20

// Span locates consecutive record blocks within one object.
type Span struct {
	segment.Entry
	Kind   block.Kind
	Tenant chain.TenantID
	Key    string
	Offset int64
	// Deferred makes ReadSpans yield one empty Batch, in order, instead of reading the span.
	Deferred bool
	// Label is for the caller, to relate a Batch to its own state.
	Label int
}

// SpanError is a failure to read Span.
type SpanError struct {
	Span Span
	Err  error
}

func (e *SpanError) Error() string {
	return fmt.Sprintf("read %s of txids %d to %d: %v", e.Span.Kind, e.Span.FirstTxid, e.Span.LastTxid, e.Err)
}

func (e *SpanError) Unwrap() error { return e.Err }

// ListSpans returns the spans of ref's block.History or block.Merged section. A
// small section is one span and costs no request. Any other has one span per
// block, read from its directory.
func ListSpans(ctx context.Context, store objectstore.Store, tenant chain.TenantID, ref segment.Ref, kind block.Kind) ([]Span, error) {
	section, start := ref.History, int64(0)
	whole := Span{Kind: kind, Tenant: tenant, Entry: segment.Entry{FirstTxid: ref.FirstTxid, LastTxid: ref.Last.Txid, LastTime: ref.Last.Time, MinPage: 1, MaxPage: math.MaxUint32}}
	if kind == block.Merged {
		section, start, whole.FirstTxid = ref.Merged, ref.History.Size+ref.History.DirectorySize, ref.Last.Txid
	}
	whole.Size = section.Size
	if section.Size <= maxSpanSize && whole.setLocation(ref, start) == nil {
		return []Span{whole}, nil
	}

	directory := whole
	directory.Size = section.DirectorySize
	if err := directory.setLocation(ref, start+section.Size); err != nil {
		return nil, err
	}
	var entries []segment.Entry
	err := objectstore.ReadRangeVerified(ctx, store, directory.Key, directory.Offset, make([]byte, directory.Size), func(data []byte) (err error) {
		entries, err = segment.DecodeDirectory(tenant, data, section.Size)
		return err
	})
	if err != nil {
		return nil, &SpanError{Span: directory, Err: err}
	}
	spans := make([]Span, len(entries))
	for index, entry := range entries {
		spans[index] = Span{Entry: entry, Kind: kind, Tenant: tenant}
		if err := spans[index].setLocation(ref, start); err != nil {
			return nil, err
		}
		start += entry.Size
	}
	return spans, nil
}

// setLocation sets Key and Offset from an offset in the concatenation of ref.Objects.
func (s *Span) setLocation(ref segment.Ref, segmentOffset int64) error {
	offset := segmentOffset
	for _, object := range ref.Objects {
		if offset >= 0 && s.Size > 0 && offset+s.Size <= object.Size {
			s.Key, s.Offset = object.Key, offset
			return nil
		}
		offset -= object.Size
	}
	return fmt.Errorf("segment of txids %d to %d has no object with %d bytes at offset %d", ref.FirstTxid, ref.Last.Txid, s.Size, segmentOffset)
}

// CoalesceSpans joins adjacent spans that are not Deferred, so that they take fewer requests.
func CoalesceSpans(spans []Span) []Span {
	var joined []Span
	for _, span := range spans {
		if len(joined) > 0 && !span.Deferred {
			last := &joined[len(joined)-1]
			if !last.Deferred && last.Key == span.Key && last.Offset+last.Size == span.Offset && last.Size+span.Size <= maxSpanSize {
				last.Extend(span.Entry)
				continue
			}
		}
		joined = append(joined, span)
	}
	return joined
}
