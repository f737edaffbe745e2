package lastcopy

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/block"
	"bilberry.dev/bilberry/internal/format/layer"
	"bilberry.dev/bilberry/internal/format/segment"
)

// layerContent is what can still be read of a layer.
type layerContent struct {
	index *layer.Index
	// damagedBlocks has indexes into index.Blocks.
	damagedBlocks []int
	// runs has those of each page in the intact blocks.
	runs map[uint32][]layer.Run
	// pageCounts has each txid whose position is readable.
	pageCounts map[chain.Txid]uint32
}

// readLayer returns nil if the index is damaged and cannot be derived from the other blocks.
func readLayer(objects bucket, ref segment.Ref) *layerContent {
	var data []byte
	for _, part := range ref.Objects {
		stored := make([]byte, part.Size)
		copy(stored, objects.getObject(part.Key).data)
		data = append(data, stored...)
	}
	indexOffset := len(data) - int(ref.Layer.IndexSize)
	index, _, err := layer.DecodeIndex(data[indexOffset:], ref.Layer.IndexChecksum)
	if err != nil {
		if index = deriveIndex(data[:indexOffset]); index == nil {
			return nil
		}
	}
	content := &layerContent{index: index, runs: map[uint32][]layer.Run{}, pageCounts: map[chain.Txid]uint32{}}
	for blockIndex, entry := range index.Blocks {
		if parsed, err := block.Parse(data); err != nil {
			content.damagedBlocks = append(content.damagedBlocks, blockIndex)
		} else {
			runs, _ := layer.DecodeRuns(parsed) // Its checksum is valid.
			for _, run := range runs {
				content.runs[run.Page] = append(content.runs[run.Page], run)
			}
		}
		data = data[entry.Size:]
	}
	for _, entry := range index.Table {
		content.pageCounts[entry.Last.Txid] = entry.Last.PageCount
		if parsed, err := block.Parse(data); err == nil {
			transactions, _ := layer.DecodeTransactions(parsed) // Its checksum is valid.
			for _, transaction := range transactions {
				content.pageCounts[transaction.Txid] = transaction.PageCount
			}
		}
		data = data[entry.Size:]
	}
	return content
}

// deriveIndex returns nil unless intact run and table blocks fill data.
func deriveIndex(data []byte) *layer.Index {
	index := &layer.Index{}
	for len(data) > 0 {
		parsed, err := block.Parse(data)
		if err != nil {
			return nil
		}
		if data = data[parsed.Size:]; parsed.Kind == block.Runs {
			runs, _ := layer.DecodeRuns(parsed) // Its checksum is valid.
			index.Blocks = append(index.Blocks, layer.DescribeRuns(parsed, runs))
		} else {
			transactions, _ := layer.DecodeTransactions(parsed)
			index.Table = append(index.Table, layer.DescribeTransactions(parsed, transactions))
		}
	}
	return index
}

// lostPages maps each page of a damaged block to the lowest page count at which a restore reads the block for it.
type lostPages map[uint32]uint32

func (l lostPages) preventsRestore(pageCount uint32) bool {
	return len(l) > 0 && slices.Min(slices.Collect(maps.Values(l))) <= pageCount
}

// advancePages returns the pages that are lost at through, given those that are lost before the layer.
func (c *layerContent) advancePages(lostBefore lostPages, through chain.Txid) lostPages {
	lost := maps.Clone(lostBefore)
	maps.DeleteFunc(lost, func(page, _ uint32) bool { return !layer.NeedsBase(c.runs[page], through) })
	for _, blockIndex := range c.damagedBlocks {
		pages := c.index.Blocks[blockIndex].ListPages(1, math.MaxUint32)
		for pageCount := range pages {
			if !slices.Contains(c.index.SelectBlocks(1, pageCount, through), blockIndex) {
				continue
			}
			for page := range pages {
				lost[page] = min(cmp.Or(lost[page], math.MaxUint32), max(page, pageCount))
			}
			break
		}
	}
	return lost
}
