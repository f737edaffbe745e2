package pack

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/segment"
)

const tenantIDSize = len(chain.TenantID{})

// errNotUnderstood is for content that matches its checksum and does not parse. It is
// not damage, because a damaged index or pack may be overwritten.
var errNotUnderstood = fmt.Errorf("%w, and probably %w", chain.ErrMalformed, chain.ErrUnsupportedVersion)

// SortTenants returns the keys of tenants in the order in which packs and indexes store them.
func SortTenants[V any](tenants map[chain.TenantID]V) []chain.TenantID {
	return slices.SortedFunc(maps.Keys(tenants), func(a, b chain.TenantID) int { return bytes.Compare(a[:], b[:]) })
}

func readBounded(decoder *chain.Decoder, minimum, maximum uint64) uint64 {
	value := decoder.ReadUvarint()
	if value < minimum || value > maximum {
		decoder.Fail()
	}
	return value
}

func appendID(buffer []byte, id ID) []byte {
	return chain.AppendUvarints(buffer, id.Epoch, id.Sequence)
}

func readID(decoder *chain.Decoder) ID {
	return ID{Epoch: decoder.ReadUvarint(), Sequence: decoder.ReadUvarint()}
}

func appendList[T any](buffer []byte, elements []T, appendElement func([]byte, T) []byte) []byte {
	buffer = chain.AppendUvarints(buffer, uint64(len(elements)))
	for _, element := range elements {
		buffer = appendElement(buffer, element)
	}
	return buffer
}

func readList[T any](decoder *chain.Decoder, minElementSize int, readElement func(*chain.Decoder) T) []T {
	count := decoder.ReadCount(minElementSize)
	elements := slices.Grow([]T(nil), count)
	for range count {
		elements = append(elements, readElement(decoder))
	}
	return elements
}

func appendProgress(buffer []byte, progress *Progress) []byte {
	buffer = chain.AppendUvarints(buffer, uint64(progress.ClosedTime), progress.ScannedOffset)
	buffer = appendList(buffer, SortTenants(progress.Lagging), func(buffer []byte, tenant chain.TenantID) []byte {
		lag := progress.Lagging[tenant]
		return chain.AppendUvarints(append(buffer, tenant[:]...), lag.Offset, uint64(lag.ClosedTime))
	})
	return appendList(buffer, slices.Sorted(maps.Keys(progress.CopyOffsets)), func(buffer []byte, node string) []byte {
		return chain.AppendUvarints(chain.AppendString(buffer, node), progress.CopyOffsets[node])
	})
}

func readProgress(decoder *chain.Decoder) Progress {
	return Progress{
		ClosedTime:    decoder.ReadTime(),
		ScannedOffset: decoder.ReadUvarint(),
		Lagging:       readMap(decoder, tenantIDSize, (*chain.Decoder).ReadTenantID, readLag),
		CopyOffsets:   readMap(decoder, 2, (*chain.Decoder).ReadString, (*chain.Decoder).ReadUvarint),
	}
}

func readLag(decoder *chain.Decoder) Lag {
	return Lag{Offset: decoder.ReadUvarint(), ClosedTime: decoder.ReadTime()}
}

// readMap returns nil for an empty map.
func readMap[K comparable, V any](decoder *chain.Decoder, minEntrySize int, readKey func(*chain.Decoder) K, readValue func(*chain.Decoder) V) map[K]V {
	count := decoder.ReadCount(minEntrySize)
	if count == 0 {
		return nil
	}
	entries := make(map[K]V, count)
	for range count {
		key := readKey(decoder)
		entries[key] = readValue(decoder)
	}
	return entries
}

// appendSegment stores ref as JSON, as a manifest does.
func appendSegment(buffer []byte, ref *segment.Ref) []byte {
	encoded, _ := json.Marshal(ref) // A segment.Ref has no field that can fail to marshal.
	return chain.AppendString(buffer, string(encoded))
}

// readSegment refuses an unknown field, which the next write of the index would drop.
func readSegment(decoder *chain.Decoder) *segment.Ref {
	ref, fields := &segment.Ref{}, json.NewDecoder(bytes.NewReader(decoder.ReadBytes(decoder.ReadCount(1))))
	if fields.DisallowUnknownFields(); fields.Decode(ref) != nil {
		decoder.Fail()
	}
	return ref
}
