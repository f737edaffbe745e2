package segment

import (
	"encoding/binary"
	"fmt"
	"math"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/block"
	"bilberry.dev/bilberry/internal/format/commitlog"
)

// blockSize is the uncompressed size in bytes at which a record block is full.
const blockSize = 256 << 10

// BlockBuilder collects the records of one block. The zero value is empty.
//
// Fields, checksums and patch data are separate columns, so that incompressible
// checksums do not dilute the entropy tables of the others.
type BlockBuilder struct {
	fields, checksums, patches []byte
	payload                    []byte
	// hashes holds those of the last hashedCount records. A layer needs the hashes of every
	// record, so those before a record without any are dropped.
	hashes      []byte
	hashedCount int
	summaries   commitlog.ColumnBuilder

	entry       Entry
	recordCount int
	patchCount  int
}

// Add copies record into the block.
func (b *BlockBuilder) Add(record chain.Record) {
	if b.recordCount == 0 {
		b.entry = Entry{FirstTxid: record.Txid, LastTxid: record.Txid}
	}
	flags := uint64(record.Part) << 1
	if record.Final {
		flags |= 1
	}
	b.fields = chain.AppendUvarints(b.fields, flags, uint64(record.Txid-b.entry.LastTxid), uint64(record.PageCount), uint64(len(record.Patches)))
	if record.Final {
		b.fields = binary.AppendUvarint(b.fields, uint64(record.Time-b.entry.LastTime))
		b.checksums = record.Checksum.Append(b.checksums)
		b.entry.LastTime = record.Time
		b.summaries.Add(record.Summary)
	}
	previousPage := uint32(0)
	for _, patch := range record.Patches {
		b.fields = chain.AppendUvarints(b.fields, uint64(patch.Page-previousPage), uint64(len(patch.Data)))
		b.patches = append(b.patches, patch.Data...)
		b.entry.includePages(patch.Page, patch.Page)
		previousPage = patch.Page
	}
	if record.HasHashes {
		b.hashes, b.hashedCount = AppendHashes(b.hashes, &record), b.hashedCount+1
	} else {
		b.hashes, b.hashedCount = b.hashes[:0], 0
	}
	b.entry.LastTxid = record.Txid
	b.recordCount++
	b.patchCount += len(record.Patches)
}

// RawSize returns the uncompressed size of the records in bytes.
func (b *BlockBuilder) RawSize() int {
	return len(b.fields) + len(b.checksums) + len(b.patches) + len(b.hashes) + b.summaries.GetSize()
}

// PatchCount returns the number of patches in the block.
func (b *BlockBuilder) PatchCount() int { return b.patchCount }

// IsFull reports whether the next record belongs in another block.
func (b *BlockBuilder) IsFull() bool { return b.RawSize() >= blockSize }

// Reset empties b and keeps its buffers.
func (b *BlockBuilder) Reset() {
	b.summaries.Reset()
	*b = BlockBuilder{
		fields: b.fields[:0], checksums: b.checksums[:0], patches: b.patches[:0], hashes: b.hashes[:0],
		payload: b.payload, summaries: b.summaries,
	}
}

// AppendBlock appends the encoded block to dst and returns its directory entry.
func (b *BlockBuilder) AppendBlock(dst []byte, kind block.Kind, tenant chain.TenantID) ([]byte, Entry) {
	b.payload = chain.AppendUvarints(b.payload[:0], uint64(b.recordCount), uint64(b.patchCount), uint64(len(b.fields)), uint64(len(b.checksums)))
	b.payload = append(append(append(b.payload, b.fields...), b.checksums...), b.patches...)
	header := block.Header{Kind: kind, Tenant: tenant, First: uint64(b.entry.FirstTxid), Last: uint64(b.entry.LastTxid)}
	var encoded []byte
	switch {
	case !b.summaries.IsEmpty():
		b.payload = binary.AppendUvarint(b.payload, uint64(b.hashedCount))
		encoded = block.AppendColumnsWithSummaries(dst, header, b.payload, b.hashes, b.summaries.Encode())
	case b.hashedCount == 0:
		encoded = block.Append(dst, header, b.payload)
	default:
		b.payload = binary.AppendUvarint(b.payload, uint64(b.hashedCount))
		encoded = block.AppendColumns(dst, header, b.payload, b.hashes)
	}
	entry := b.entry
	entry.Size = int64(len(encoded) - len(dst))
	return encoded, entry
}

// DecodeBlock returns the records of a history or merged block, in new memory.
func DecodeBlock(encoded block.Block) ([]chain.Record, error) {
	columnCount := 1
	if encoded.HasSummaries() {
		columnCount = 3
	} else if encoded.HasColumns() {
		columnCount = 2
	}
	columns, err := encoded.DecodeColumns(columnCount)
	if err != nil {
		return nil, err
	}
	records, ok := decodeRecords(columns[0], chain.Txid(encoded.First))
	if ok && encoded.HasColumns() {
		ok = decodeHashes(columns[1], records, columns[0].ReadUvarint())
	}
	if ok && encoded.HasSummaries() {
		ok = decodeSummaries(columns[2], records)
	}
	if !ok || !columns[0].IsComplete() || len(records) == 0 ||
		uint64(records[0].Txid) != encoded.First || uint64(records[len(records)-1].Txid) != encoded.Last {
		return nil, fmt.Errorf("block of txids %d to %d: %w", encoded.First, encoded.Last, chain.ErrMalformed)
	}
	return records, nil
}

func decodeHashes(hashes *chain.Decoder, records []chain.Record, hashedCount uint64) (ok bool) {
	if hashedCount > uint64(len(records)) {
		return false
	}
	for index := len(records) - int(hashedCount); index < len(records); index++ {
		ReadHashes(hashes, &records[index])
	}
	return hashes.IsComplete()
}

func decodeSummaries(column *chain.Decoder, records []chain.Record) (ok bool) {
	summaries := commitlog.NewColumnReader(column)
	for index := range records {
		if records[index].Final {
			records[index].Summary = summaries.ReadSummary()
		}
	}
	return column.IsComplete()
}

func decodeRecords(data *chain.Decoder, txid chain.Txid) (records []chain.Record, ok bool) {
	records = make([]chain.Record, data.ReadCount(4))
	patches := make([]chain.PagePatch, data.ReadCount(2))
	fieldsSize, checksumsSize := data.ReadCount(1), data.ReadCount(1)
	fields, checksums := chain.NewDecoder(data.ReadBytes(fieldsSize)), chain.NewDecoder(data.ReadBytes(checksumsSize))
	var commitTime chain.Time
	for index := range records {
		flags := fields.ReadUvarint()
		txid += chain.Txid(fields.ReadUvarint())
		record := &records[index]
		record.Txid, record.Part, record.Final = txid, uint32(flags>>1), flags&1 != 0
		record.PageCount = fields.ReadUvarint32()
		patchCount := fields.ReadCount(2)
		if patchCount > len(patches) || flags>>1 > math.MaxUint32 {
			return nil, false
		}
		if record.Final {
			commitTime += fields.ReadTime()
			record.Time, record.Checksum = commitTime, checksums.ReadChecksum()
		}
		if patchCount > 0 {
			record.Patches, patches = patches[:patchCount:patchCount], patches[patchCount:]
		}
		page := uint32(0)
		for patchIndex := range record.Patches {
			page += fields.ReadUvarint32()
			record.Patches[patchIndex] = chain.PagePatch{Page: page, Data: data.ReadBytes(int(fields.ReadUvarint32()))}
		}
	}
	return records, len(patches) == 0 && fields.IsComplete() && checksums.IsComplete()
}
