package layer

import (
	"encoding/hex"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/block"
)

var (
	testTenant = chain.TenantID{1}
	// Txid 7 patches page 1 and replaces page 4. Txid 8 patches page 1 and truncates.
	testRecords = []chain.Record{
		{
			Position: chain.Position{Txid: 7, Time: 1000, PageCount: 9, Checksum: chain.Checksum{Hi: 1, Lo: 0x30}},
			Final:    true, HasHashes: true, Patches: []chain.PagePatch{
				{Page: 1, Data: []byte{1, 5, 'a'}, HashDelta: 1},
				{Page: 4, Data: []byte{2, 5, 'b'}, HashDelta: 2, PreviousHash: 0xee},
			},
		},
		{
			Position: chain.Position{Txid: 8, Time: 1002, PageCount: 8, Checksum: chain.Checksum{Hi: 2, Lo: 0x31}},
			Final:    true, HasHashes: true, TruncatedHash: 3,
			Patches: []chain.PagePatch{{Page: 1, Data: []byte{1, 5, 'c'}, HashDelta: 4}},
		},
	}
)

func transposeRecords(t testing.TB, records []chain.Record) ([]Run, []Transaction) {
	var transposer Transposer
	for _, record := range records {
		require.NoError(t, transposer.Add(record))
	}
	return slices.Collect(transposer.Runs()), transposer.Transactions()
}

func parseBlock(t testing.TB, data []byte) block.Block {
	parsed, err := block.Parse(data)
	require.NoError(t, err)
	return parsed
}

func readPayload(t testing.TB, data []byte) []byte {
	payload, err := parseBlock(t, data).AppendPayload(nil)
	require.NoError(t, err)
	return payload
}

func buildIndex(t testing.TB, runs []Run, transactions []Transaction) *Index {
	return &Index{
		Blocks: []BlockEntry{DescribeRuns(parseBlock(t, EncodeRuns(testTenant, runs)), runs)},
		Table:  []TableEntry{DescribeTransactions(parseBlock(t, EncodeTransactions(testTenant, transactions)), transactions)},
	}
}

func TestGoldenBytes(t *testing.T) {
	runs, transactions := transposeRecords(t, testRecords)
	index := buildIndex(t, runs, transactions)
	require.NoError(t, index.Check())
	index.Blocks[0].Size, index.Table[0].Size = 100, 101 // Stored sizes depend on the compressor.
	encodedIndex, _ := index.Encode(testTenant)
	requirePayload := func(data []byte, expected string) {
		require.Equal(t, strings.Join(strings.Fields(expected), ""), hex.EncodeToString(readPayload(t, data)))
	}
	requirePayload(EncodeRuns(testTenant, runs), `04030318 00040303 0e0101 030303
		685aaf11eec686b9 255c6046f62fbe2a 00000000000000ee 010561 010563 020562`)
	requirePayload(EncodeTransactions(testTenant, transactions), `0304 e80702 12000103
		000000000000002d 00000000000000010000000000000030 00000000000000020000000000000031`)
	requirePayload(encodedIndex, `2118 0101 642f01030701000002 650708ea0708 00000000000000020000000000000031
		8db70f58e4f644e3 000000000000002d 8db70f58e4f644e3 0007`)
}

func TestIndexWithoutARunDoesNotBalance(t *testing.T) {
	runs, transactions := transposeRecords(t, testRecords)
	require.ErrorIs(t, buildIndex(t, runs[1:], transactions).Check(), ErrUnbalanced)
}

func TestDigestShowsEveryChangeToARun(t *testing.T) {
	var expected Digest
	for _, record := range testRecords {
		expected.AddRecord(record)
	}
	for name, change := range map[string]func([]Run, []Transaction){
		"none":          func([]Run, []Transaction) {},
		"page":          func(runs []Run, _ []Transaction) { runs[1].Page++ },
		"txid":          func(runs []Run, _ []Transaction) { runs[1].Patches[0].Txid++ },
		"previous hash": func(runs []Run, _ []Transaction) { runs[1].PreviousHash++ },
		"swapped tags":  func(runs []Run, _ []Transaction) { runs[0].Tag, runs[1].Tag = runs[1].Tag, runs[0].Tag },
		"swapped data": func(runs []Run, _ []Transaction) {
			runs[0].Patches[0].Data, runs[0].Patches[1].Data = runs[0].Patches[1].Data, runs[0].Patches[0].Data
		},
		"commit time": func(_ []Run, transactions []Transaction) { transactions[0].Time++ },
	} {
		runs, transactions := transposeRecords(t, testRecords)
		change(runs, transactions)
		var actual Digest
		for _, run := range runs {
			actual.AddRun(run)
		}
		for _, transaction := range transactions {
			actual.AddTransaction(transaction)
		}
		require.Equal(t, name == "none", actual == expected, name)
	}
}

func FuzzDecodeRuns(f *testing.F) {
	runs, _ := transposeRecords(f, testRecords)
	f.Add(readPayload(f, EncodeRuns(testTenant, runs)), uint64(1), uint64(4))
	f.Fuzz(func(t *testing.T, payload []byte, firstPage, lastPage uint64) {
		runs, err := DecodeRuns(parseBlock(t, block.Append(nil, block.Header{First: firstPage, Last: lastPage}, payload)))
		if err != nil {
			return
		}
		again, err := DecodeRuns(parseBlock(t, EncodeRuns(testTenant, runs)))
		require.NoError(t, err)
		require.Equal(t, runs, again)
		for pageRuns := range SplitByPage(runs) {
			applied, replayed := make([]byte, 512), make([]byte, 512)
			if applyErr := Apply(applied, pageRuns, 7); Replay(replayed, pageRuns, 7) == nil {
				require.NoError(t, applyErr)
				require.Equal(t, applied, replayed)
			}
		}
	})
}

func FuzzDecodeTransactions(f *testing.F) {
	_, transactions := transposeRecords(f, testRecords)
	f.Add(readPayload(f, EncodeTransactions(testTenant, transactions)), uint64(8))
	f.Fuzz(func(t *testing.T, payload []byte, lastTxid uint64) {
		decoded, err := DecodeTransactions(parseBlock(t, block.Append(nil, block.Header{First: 7, Last: lastTxid}, payload)))
		if err == nil {
			again, err := DecodeTransactions(parseBlock(t, EncodeTransactions(testTenant, decoded)))
			require.NoError(t, err)
			require.Equal(t, decoded, again)
		}
	})
}

func FuzzDecodeIndex(f *testing.F) {
	runs, transactions := transposeRecords(f, testRecords)
	encoded, _ := buildIndex(f, runs, transactions).Encode(testTenant)
	f.Add(readPayload(f, encoded))
	f.Fuzz(func(t *testing.T, payload []byte) {
		index, _, err := DecodeIndex(block.Append(nil, block.Header{}, payload), xxh3.Hash(payload))
		if err != nil {
			return
		}
		for _, blockIndex := range index.SelectBlocks(1, math.MaxUint32, 7) {
			require.LessOrEqual(t, index.Blocks[blockIndex].MinTxid, chain.Txid(7))
		}
		require.Subset(t, []uint32{4}, slices.Collect(index.ListReplacedPages(4, 4)))
	})
}
