package segment

import (
	"fmt"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/block"
)

// Entry describes one record block, or several consecutive ones.
type Entry struct {
	// Size is the stored size in bytes.
	Size                int64
	FirstTxid, LastTxid chain.Txid
	// LastTime is the time of the last Final record, or zero if there is none.
	LastTime chain.Time
	// MinPage and MaxPage bound the patched pages. Both are zero if there is none.
	MinPage, MaxPage uint32
}

// Extend makes e also describe the blocks of next, which follow those of e.
func (e *Entry) Extend(next Entry) {
	e.Size += next.Size
	e.LastTxid, e.LastTime = next.LastTxid, max(e.LastTime, next.LastTime)
	if next.MaxPage != 0 {
		e.includePages(next.MinPage, next.MaxPage)
	}
}

func (e *Entry) includePages(minPage, maxPage uint32) {
	if e.MinPage == 0 || minPage < e.MinPage {
		e.MinPage = minPage
	}
	e.MaxPage = max(e.MaxPage, maxPage)
}

// EncodeDirectory returns the directory block for entries, which must not be empty.
func EncodeDirectory(tenant chain.TenantID, entries []Entry) []byte {
	raw := chain.AppendUvarints(nil, uint64(len(entries)))
	for _, entry := range entries {
		raw = chain.AppendUvarints(raw, uint64(entry.Size), uint64(entry.FirstTxid), uint64(entry.LastTxid),
			uint64(entry.LastTime), uint64(entry.MinPage), uint64(entry.MaxPage))
	}
	first, last := entries[0].FirstTxid, entries[len(entries)-1].LastTxid
	return block.Append(nil, block.Header{Kind: block.Directory, Tenant: tenant, First: uint64(first), Last: uint64(last)}, raw)
}

// DecodeDirectory decodes a directory block and checks that its entries add up to sectionSize bytes.
func DecodeDirectory(tenant chain.TenantID, data []byte, sectionSize int64) ([]Entry, error) {
	blocks, err := block.ParseAll(data, block.Directory, tenant)
	if err != nil {
		return nil, err
	}
	raw, err := blocks[0].AppendPayload(nil)
	if err != nil {
		return nil, err
	}
	decoder := chain.NewDecoder(raw)
	entries := make([]Entry, decoder.ReadCount(6))
	var totalSize int64
	for index := range entries {
		entries[index] = Entry{
			Size:      int64(decoder.ReadUvarint32()),
			FirstTxid: chain.Txid(decoder.ReadUvarint()),
			LastTxid:  chain.Txid(decoder.ReadUvarint()),
			LastTime:  decoder.ReadTime(),
			MinPage:   decoder.ReadUvarint32(),
			MaxPage:   decoder.ReadUvarint32(),
		}
		totalSize += entries[index].Size
	}
	if len(blocks) != 1 || len(entries) == 0 || !decoder.IsComplete() {
		return nil, fmt.Errorf("segment directory: %w", chain.ErrMalformed)
	}
	if totalSize != sectionSize {
		return nil, fmt.Errorf("segment directory covers %d bytes, expected %d", totalSize, sectionSize)
	}
	return entries, nil
}
