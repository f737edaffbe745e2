package layer

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/block"
	"bilberry.dev/bilberry/internal/format/commitlog"
)

// indexBlockSize is the number of bytes of an encoded index that one block holds.
const indexBlockSize = 4 << 20

// Summary is what a manifest records of a layer.
type Summary struct {
	// IndexSize is the stored size of the index and any Parity, which end the layer's last object.
	IndexSize int64 `json:"index_size"`
	// IndexChecksum is that of the uncompressed index, so it also proves an index that was derived from the blocks.
	IndexChecksum uint64 `json:"index_checksum,string"`
	// BaseChecksum is the database checksum before the first transaction.
	BaseChecksum uint64 `json:"base_checksum,string,omitempty"`
	// RawBytes is the uncompressed size of the run blocks.
	RawBytes   int64 `json:"raw_bytes,omitempty"`
	PatchCount int64 `json:"patch_count,omitempty"`
	// Bounds lets a search of the commit log skip the layer. It needs format 5.
	Bounds commitlog.Bounds `json:"commit_bounds,omitempty"`
}

// Continues reports whether the layer starts from the database at previous.
func (s Summary) Continues(previous chain.Position) bool {
	return s.BaseChecksum == previous.Checksum.Lo
}

// Encode returns the blocks that hold x, and its Summary.IndexChecksum.
func (x *Index) Encode(tenant chain.TenantID) (encoded []byte, checksum uint64) {
	var hashes, pageSets []byte
	fields, previousPage := chain.AppendUvarints(nil, uint64(len(x.Blocks)), uint64(len(x.Table))), uint32(0)
	for _, entry := range x.Blocks {
		imageOffset := uint64(0)
		if entry.ImageTxid != 0 {
			imageOffset = uint64(entry.ImageTxid-entry.StartTxid) + 1
		}
		fields = chain.AppendUvarints(fields, uint64(entry.Size), uint64(entry.RawSize),
			uint64(entry.FirstPage-previousPage), uint64(entry.LastPage-entry.FirstPage), uint64(entry.MinTxid),
			uint64(entry.MaxTxid-entry.MinTxid), uint64(entry.StartTxid-entry.MinTxid), imageOffset,
			uint64(len(entry.pages)))
		hashes, pageSets = binary.BigEndian.AppendUint64(hashes, entry.Tag), append(pageSets, entry.pages...)
		previousPage = entry.LastPage
	}
	for _, entry := range x.Table {
		fields = chain.AppendUvarints(fields, uint64(entry.Size), uint64(entry.FirstTxid))
		fields = chain.AppendPosition(fields, entry.Last)
		hashes = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(hashes, entry.BaseChecksum), entry.Tag)
	}
	appendBlock := block.AppendColumns
	if slices.ContainsFunc(x.Table, func(entry TableEntry) bool { return entry.Bounds != "" }) {
		appendBlock = block.AppendColumnsWithSummaries
		for _, entry := range x.Table {
			fields = chain.AppendString(fields, string(entry.Bounds))
		}
	}
	raw := slices.Concat(chain.AppendUvarints(nil, uint64(len(fields)), uint64(len(hashes))), fields, hashes, pageSets)
	header := block.Header{
		Kind: block.LayerIndex, Tenant: tenant, First: uint64(x.Table[0].FirstTxid), Last: uint64(x.GetLast().Txid),
	}
	for part := range slices.Chunk(raw, indexBlockSize) {
		encoded = appendBlock(encoded, header, part)
	}
	return encoded, xxh3.Hash(raw)
}

// DecodeIndex returns the index in data, and its tenant. The index has passed Check.
func DecodeIndex(data []byte, expectedChecksum uint64) (_ *Index, tenant chain.TenantID, _ error) {
	var raw []byte
	for len(data) > 0 {
		parsed, err := block.Parse(data)
		if err == nil {
			raw, err = parsed.AppendPayload(raw)
		}
		if err != nil {
			return nil, tenant, err
		}
		data, tenant = data[parsed.Size:], parsed.Tenant
	}
	if checksum := xxh3.Hash(raw); checksum != expectedChecksum {
		return nil, tenant, fmt.Errorf("layer index has checksum %016x, expected %016x", checksum, expectedChecksum)
	}
	index, ok := decodeIndex(chain.NewDecoder(raw))
	if !ok {
		return nil, tenant, fmt.Errorf("layer index: %w", chain.ErrMalformed)
	}
	return index, tenant, index.Check()
}

func decodeIndex(raw *chain.Decoder) (_ *Index, ok bool) {
	fieldsSize, hashesSize := raw.ReadCount(1), raw.ReadCount(1)
	fields, hashes := chain.NewDecoder(raw.ReadBytes(fieldsSize)), chain.NewDecoder(raw.ReadBytes(hashesSize))
	// The index keeps the page sets, and should not keep the rest of raw with them.
	pageSets := chain.NewDecoder(bytes.Clone(raw.ReadBytes(raw.Len())))
	index := &Index{Blocks: make([]BlockEntry, fields.ReadCount(9)), Table: make([]TableEntry, fields.ReadCount(21))}
	previousPage := uint32(0)
	for blockIndex := range index.Blocks {
		entry := &index.Blocks[blockIndex]
		entry.Size, entry.RawSize = fields.ReadUvarint32(), fields.ReadUvarint32()
		entry.FirstPage = previousPage + fields.ReadUvarint32()
		entry.LastPage = entry.FirstPage + fields.ReadUvarint32()
		entry.MinTxid = chain.Txid(fields.ReadUvarint())
		entry.MaxTxid = entry.MinTxid + chain.Txid(fields.ReadUvarint())
		entry.StartTxid = entry.MinTxid + chain.Txid(fields.ReadUvarint())
		if imageOffset := fields.ReadUvarint(); imageOffset != 0 {
			entry.ImageTxid = entry.StartTxid + chain.Txid(imageOffset-1)
		}
		entry.Tag, entry.pages = hashes.ReadUint64(), pageSets.ReadBytes(int(fields.ReadUvarint32()))
		previousPage = entry.LastPage
	}
	for tableIndex := range index.Table {
		index.Table[tableIndex] = TableEntry{
			Size: fields.ReadUvarint32(), FirstTxid: chain.Txid(fields.ReadUvarint()), Last: fields.ReadPosition(),
			BaseChecksum: hashes.ReadUint64(), Tag: hashes.ReadUint64(),
		}
	}
	if fields.Len() > 0 {
		for tableIndex := range index.Table {
			index.Table[tableIndex].Bounds = commitlog.Bounds(fields.ReadString())
		}
	}
	return index, fields.IsComplete() && hashes.IsComplete() && pageSets.IsComplete()
}
