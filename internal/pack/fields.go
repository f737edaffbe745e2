package pack

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"bilberry.dev/bilberry/internal/chain"
	"bilberry.dev/bilberry/internal/segment"
)

const (
	formatVersion = 1
	headerSize    = 5
	tenantIDSize  = len(chain.TenantID{})
)

// ErrUnsupportedVersion reports an intact object that another release wrote. It is not damage.
var ErrUnsupportedVersion = errors.New("unsupported format version")

// SortTenants returns the keys of tenants in the order in which packs and indexes store them.
func SortTenants[V any](tenants map[chain.TenantID]V) []chain.TenantID {
	return slices.SortedFunc(maps.Keys(tenants), func(a, b chain.TenantID) int { return bytes.Compare(a[:], b[:]) })
}

func appendHeader(buffer []byte, magic string) []byte {
	return append(append(buffer, magic...), formatVersion)
}

func checkHeader(encoded []byte, magic string) error {
	if actual := string(encoded[:len(magic)]); actual != magic {
		return fmt.Errorf("magic number is %q, expected %q", actual, magic)
	}
	if version := encoded[len(magic)]; version != formatVersion {
		return fmt.Errorf("%w %d of %s, expected %d", ErrUnsupportedVersion, version, magic, formatVersion)
	}
	return nil
}

func appendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func readBounded(decoder *chain.Decoder, minimum, maximum uint64) uint64 {
	value := decoder.ReadUvarint()
	if value < minimum || value > maximum {
		decoder.Fail()
	}
	return value
}

func readTime(decoder *chain.Decoder) chain.Time { return chain.Time(decoder.ReadUvarint()) }

func readTenantID(decoder *chain.Decoder) (tenant chain.TenantID) {
	copy(tenant[:], decoder.ReadBytes(tenantIDSize))
	return tenant
}

func appendID(buffer []byte, id ID) []byte { return appendUvarints(buffer, id.Epoch, id.Sequence) }

func readID(decoder *chain.Decoder) ID {
	return ID{Epoch: decoder.ReadUvarint(), Sequence: decoder.ReadUvarint()}
}

func appendString(buffer []byte, text string) []byte {
	return append(appendUvarints(buffer, uint64(len(text))), text...)
}

func readString(decoder *chain.Decoder) string {
	return string(decoder.ReadBytes(decoder.ReadCount(1)))
}

func appendList[T any](buffer []byte, elements []T, appendElement func([]byte, T) []byte) []byte {
	buffer = appendUvarints(buffer, uint64(len(elements)))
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
	buffer = appendUvarints(buffer, uint64(progress.ClosedTime), progress.ScannedOffset)
	buffer = appendList(buffer, SortTenants(progress.Lagging), func(buffer []byte, tenant chain.TenantID) []byte {
		lag := progress.Lagging[tenant]
		return appendUvarints(append(buffer, tenant[:]...), lag.Offset, uint64(lag.ClosedTime))
	})
	return appendList(buffer, slices.Sorted(maps.Keys(progress.CopyOffsets)), func(buffer []byte, node string) []byte {
		return appendUvarints(appendString(buffer, node), progress.CopyOffsets[node])
	})
}

func readProgress(decoder *chain.Decoder) Progress {
	return Progress{
		ClosedTime:    readTime(decoder),
		ScannedOffset: decoder.ReadUvarint(),
		Lagging:       readMap(decoder, tenantIDSize, readTenantID, readLag),
		CopyOffsets:   readMap(decoder, 2, readString, (*chain.Decoder).ReadUvarint),
	}
}

func readLag(decoder *chain.Decoder) Lag {
	return Lag{Offset: decoder.ReadUvarint(), ClosedTime: readTime(decoder)}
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
	return appendString(buffer, string(encoded))
}

func readSegment(decoder *chain.Decoder) *segment.Ref {
	ref := &segment.Ref{}
	if json.Unmarshal(decoder.ReadBytes(decoder.ReadCount(1)), ref) != nil {
		decoder.Fail()
	}
	return ref
}
