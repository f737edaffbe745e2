package segmentstore

import (
	"fmt"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/block"
	"bilberry.dev/bilberry/internal/format/layer"
	"bilberry.dev/bilberry/internal/format/segment"
)

// blockContent is what decoding shows of consecutive blocks of a layer.
type blockContent struct {
	tenant     chain.TenantID
	index      layer.Index
	digest     layer.Digest
	patchCount int64
	// firstTime is that of the first transaction in index.Table.
	firstTime chain.Time
}

func (c *blockContent) extend(next blockContent) {
	if len(c.index.Table) == 0 {
		c.firstTime = next.firstTime
	}
	c.index.Blocks = append(c.index.Blocks, next.index.Blocks...)
	c.index.Table = append(c.index.Table, next.index.Table...)
	c.tenant, c.digest, c.patchCount = next.tenant, c.digest+next.digest, c.patchCount+next.patchCount
}

// describeLayer returns the reference, without objects, of a whole layer whose index has the size and checksum in summary.
func (c *blockContent) describeLayer(level int, summary layer.Summary) segment.Ref {
	summary.BaseChecksum, summary.PatchCount = c.index.Table[0].BaseChecksum, c.patchCount
	summary.Bounds = c.index.MergeBounds()
	for _, entry := range c.index.Blocks {
		summary.RawBytes += int64(entry.RawSize)
	}
	return segment.Ref{
		Level: level, FirstTxid: c.index.Table[0].FirstTxid, FirstTime: c.firstTime, Last: c.index.GetLast(), Layer: summary,
	}
}

func decodeContent(data []byte) (content blockContent, _ error) {
	for len(data) > 0 {
		parsed, err := block.Parse(data)
		if err != nil {
			return content, err
		}
		next, err := decodeBlockContent(parsed)
		if err != nil {
			return content, err
		}
		content.extend(next)
		data = data[parsed.Size:]
	}
	return content, nil
}

func decodeBlockContent(encoded block.Block) (blockContent, error) {
	content := blockContent{tenant: encoded.Tenant}
	switch encoded.Kind {
	case block.Runs:
		runs, err := layer.DecodeRuns(encoded)
		if err != nil {
			return content, err
		}
		for _, run := range runs {
			content.digest.AddRun(run)
			content.patchCount += int64(len(run.Patches))
		}
		content.index.Blocks = []layer.BlockEntry{layer.DescribeRuns(encoded, runs)}
	case block.Transactions:
		transactions, err := layer.DecodeTransactions(encoded)
		if err != nil {
			return content, err
		}
		for _, transaction := range transactions {
			content.digest.AddTransaction(transaction)
		}
		content.firstTime = transactions[0].Time
		content.index.Table = []layer.TableEntry{layer.DescribeTransactions(encoded, transactions)}
	default:
		return content, fmt.Errorf("a layer has a block of kind %s", encoded.Kind)
	}
	return content, nil
}
