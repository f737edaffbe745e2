package block

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"bilberry.dev/bilberry/internal/base/chain"
)

const (
	// Magic starts every block.
	Magic = "BBLK"
	// MaxRawSize is the largest uncompressed payload in bytes.
	MaxRawSize = 32 << 20
	// Overhead is the most by which a block's size exceeds that of its uncompressed payload.
	Overhead = headerSize + checksumSize

	plainVersion  = 1
	columnVersion = 2
	// summaryVersion is columnVersion with commit summaries, or their bounds, in a further column.
	summaryVersion = 3
	headerSize     = 47
	checksumSize   = 8
	codecNone      = 0
	codecZstd      = 1
)

// Kind identifies the payload of a block.
type Kind uint8

// The kinds of block. Pages to Runs count First and Last in pages, Parity in classes, and the others in txids.
const (
	History Kind = iota + 1
	Merged
	Directory
	Pages
	ChunkList
	PageIndex
	Runs
	Transactions
	LayerIndex
	Parity
)

// String returns the name of k.
func (k Kind) String() string {
	if k < History || k > Parity {
		return fmt.Sprintf("kind_%d", uint8(k))
	}
	return [...]string{
		"history", "merged", "directory", "pages", "chunk_list", "page_index", "runs", "transactions", "layer_index",
		"parity",
	}[k-History]
}

// MarshalText implements encoding.TextMarshaler.
func (k Kind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// Header names the content of a block.
type Header struct {
	Kind   Kind           `json:"kind"`
	Tenant chain.TenantID `json:"tenant"`
	First  uint64         `json:"first"`
	Last   uint64         `json:"last"`
}

// Block is a block whose checksum is valid. It aliases the parsed bytes.
type Block struct {
	Header
	// Size is the encoded size and RawSize that of the uncompressed payload, in bytes.
	Size           int `json:"size"`
	RawSize        int `json:"raw_size"`
	version, codec byte
	payload        []byte
}

// Append appends a block that holds raw, which must not exceed MaxRawSize.
func Append(dst []byte, header Header, raw []byte) []byte {
	return appendBlock(dst, header, plainVersion, raw)
}

// appendBlock appends a block whose payload is the concatenation of parts, each in a zstd frame of its own.
func appendBlock(dst []byte, header Header, version byte, parts ...[]byte) []byte {
	start, rawSize := len(dst), 0
	dst = appendHeader(dst, header, version)
	for _, part := range parts {
		dst, rawSize = compress(dst, part, header.Kind), rawSize+len(part)
	}
	if len(dst)-start-headerSize >= rawSize {
		dst, dst[start+6] = dst[:start+headerSize], codecNone
		for _, part := range parts {
			dst = append(dst, part...)
		}
	}
	return finishBlock(dst, start, rawSize)
}

func appendHeader(dst []byte, header Header, version byte) []byte {
	dst = append(append(dst, Magic...), version, byte(header.Kind), codecZstd)
	dst = append(dst, header.Tenant[:]...)
	dst = binary.BigEndian.AppendUint64(dst, header.First)
	dst = binary.BigEndian.AppendUint64(dst, header.Last)
	return binary.BigEndian.AppendUint64(dst, 0) // finishBlock sets the two sizes.
}

// finishBlock completes the block from start, whose payload ends dst.
func finishBlock(dst []byte, start, rawSize int) []byte {
	binary.BigEndian.PutUint32(dst[start+39:], uint32(rawSize))
	binary.BigEndian.PutUint32(dst[start+43:], uint32(len(dst)-start-headerSize))
	return binary.BigEndian.AppendUint64(dst, xxh3.Hash(dst[start:]))
}

// Parse validates the block at the start of data without decompressing it.
func Parse(data []byte) (Block, error) {
	if len(data) < Overhead {
		return Block{}, fmt.Errorf("block has %d bytes, expected at least %d", len(data), Overhead)
	}
	if string(data[:4]) != Magic {
		return Block{}, fmt.Errorf("block has magic %q, expected %q", data[:4], Magic)
	}
	end := headerSize + int(binary.BigEndian.Uint32(data[43:]))
	if end+checksumSize > len(data) {
		return Block{}, fmt.Errorf("block has %d bytes, expected %d", len(data), end+checksumSize)
	}
	if actual, expected := xxh3.Hash(data[:end]), binary.BigEndian.Uint64(data[end:]); actual != expected {
		return Block{}, fmt.Errorf("block has checksum %016x, expected %016x", actual, expected)
	}
	if version, codec := data[4], data[6]; version < plainVersion || version > summaryVersion || codec > codecZstd {
		return Block{}, fmt.Errorf("unsupported block format version %d or codec %d, expected at most %d and %d: %w",
			version, codec, summaryVersion, codecZstd, chain.ErrUnsupportedVersion)
	}
	parsed := Block{
		Header: Header{
			Kind:   Kind(data[5]),
			Tenant: chain.TenantID(data[7:23]),
			First:  binary.BigEndian.Uint64(data[23:]),
			Last:   binary.BigEndian.Uint64(data[31:]),
		},
		Size:    end + checksumSize,
		RawSize: int(binary.BigEndian.Uint32(data[39:])),
		version: data[4],
		codec:   data[6],
		payload: data[headerSize:end],
	}
	if parsed.RawSize > MaxRawSize {
		return Block{}, fmt.Errorf("block has raw size %d, expected at most %d", parsed.RawSize, MaxRawSize)
	}
	return parsed, nil
}

// ParseAll validates that data is one or more whole blocks of kind and tenant.
func ParseAll(data []byte, kind Kind, tenant chain.TenantID) ([]Block, error) {
	var blocks []Block
	for offset := 0; offset == 0 || offset < len(data); {
		parsed, err := Parse(data[offset:])
		if err != nil {
			return nil, err
		}
		if parsed.Kind != kind || parsed.Tenant != tenant {
			return nil, fmt.Errorf("block holds %s of tenant %s, expected %s of tenant %s", parsed.Kind, parsed.Tenant, kind, tenant)
		}
		blocks = append(blocks, parsed)
		offset += parsed.Size
	}
	return blocks, nil
}

// AppendPayload appends the RawSize uncompressed bytes of b to dst. It may
// overwrite dst's spare capacity beyond them.
func (b Block) AppendPayload(dst []byte) ([]byte, error) {
	start := len(dst)
	if cap(dst)-start < b.RawSize {
		dst = slices.Grow(dst, b.RawSize+decoderPadding)
	}
	if b.codec == codecNone {
		dst = append(dst, b.payload...)
	} else {
		raw, err := decoder.DecodeAll(b.payload, dst[start:start:min(cap(dst), start+b.RawSize+decoderPadding)])
		if err != nil {
			return nil, fmt.Errorf("decompress block: %w", err)
		}
		dst = append(dst, raw...) // raw normally aliases the destination, so nothing moves.
	}
	if len(dst)-start != b.RawSize {
		return nil, fmt.Errorf("block payload has %d bytes, expected %d", len(dst)-start, b.RawSize)
	}
	return dst, nil
}
