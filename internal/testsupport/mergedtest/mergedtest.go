// Package mergedtest writes the merged sections of earlier releases, for tests of the code that reads them.
package mergedtest

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/block"
	"bilberry.dev/bilberry/internal/format/patch"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// AddSection returns ref with a merged section of records, which it appends to the segment's last object.
func AddSection(
	t testing.TB, store objectstore.Store, tenant chain.TenantID, ref segment.Ref, records chain.Records, pageSize int,
) segment.Ref {
	last := ref.Objects[len(ref.Objects)-1]
	object, err := store.Get(t.Context(), last.Key)
	require.NoError(t, err)
	var entries []segment.Entry
	patches := composePatches(t, records, pageSize, ref.Last.PageCount)
	for part := uint32(0); len(patches) > 0; part++ {
		count := 0
		for size := 0; count < len(patches) && size < chain.RecordPatchLimit; count++ {
			size += len(patches[count].Data)
		}
		var builder segment.BlockBuilder
		isFinal := count == len(patches)
		builder.Add(chain.Record{Position: ref.Last, Part: part, Final: isFinal, Patches: patches[:count]})
		data, entry := builder.AppendBlock(object.Data, block.Merged, tenant)
		object.Data, entries, patches = data, append(entries, entry), patches[count:]
		ref.Merged.Size += entry.Size
		ref.Merged.RawBytes += int64(builder.RawSize())
		ref.Merged.PatchCount += int64(count)
	}
	directory := segment.EncodeDirectory(tenant, entries)
	object.Data, ref.Merged.DirectorySize = append(object.Data, directory...), int64(len(directory))
	_, err = store.Put(t.Context(), last.Key, object.Data, objectstore.PutOptions{IfMatch: object.ETag})
	require.NoError(t, err)
	ref.Objects = append(slices.Clone(ref.Objects[:len(ref.Objects)-1]), chain.NewObjectRef(last.Key, object.Data))
	return ref
}

// tracedPage shows the origin of each byte of a patched page. Its images start as the low byte of
// each offset, the high byte, and the low byte's complement. The first and last agree only on a literal.
type tracedPage [3][]byte

func newTracedPage(pageSize int) (page tracedPage) {
	for offset := range pageSize {
		low, high := byte(offset), byte(offset>>8)
		page = tracedPage{append(page[0], low), append(page[1], high), append(page[2], ^low)}
	}
	return page
}

// getSource returns the offset from which a byte was copied, or -1 for a literal.
func (p tracedPage) getSource(offset int) int {
	if p[0][offset] == p[2][offset] {
		return -1
	}
	return int(p[1][offset])<<8 | int(p[0][offset])
}

func (p tracedPage) encodePatch() []byte {
	const headerRelative, kindLiteral, kindCopy = 1, 1, 2
	data := []byte{headerRelative}
	for start, end := 0, 0; start < len(p[0]); start = end {
		source := p.getSource(start)
		for end < len(p[0]) && p.getSource(end) == source+(end-start)*min(source+1, 1) {
			end++
		}
		if length := uint64(end - start); source < 0 {
			data = append(binary.AppendUvarint(data, length<<2|kindLiteral), p[0][start:end]...)
		} else {
			data = chain.AppendUvarints(data, length<<2|kindCopy, uint64(source))
		}
	}
	return data
}

func composePatches(t testing.TB, records chain.Records, pageSize int, pageCount uint32) (composed []chain.PagePatch) {
	pages, initial := map[uint32]tracedPage{}, newTracedPage(pageSize)
	for record, err := range records {
		require.NoError(t, err)
		for _, change := range record.Patches {
			if _, ok := pages[change.Page]; !ok {
				pages[change.Page] = tracedPage{
					bytes.Clone(initial[0]), bytes.Clone(initial[1]), bytes.Clone(initial[2]),
				}
			}
			for _, image := range pages[change.Page] {
				require.NoError(t, patch.Apply(image, image, change.Data))
			}
		}
	}
	for _, page := range slices.Sorted(maps.Keys(pages)) {
		if page <= pageCount {
			composed = append(composed, chain.PagePatch{Page: page, Data: pages[page].encodePatch()})
		}
	}
	return composed
}
