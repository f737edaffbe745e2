package pagestore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/patch"
	"bilberry.dev/bilberry/internal/log/logfile"
	"bilberry.dev/bilberry/internal/log/nodelog"
)

func TestPageThatAlternatesBetweenTwoImagesIsSometimesLoggedWhole(t *testing.T) {
	f, imageCount := newFixture(t, func(f *fixture) { f.pageSize, f.initialPageCount = 512, 1 }), 0
	for range 20_000 {
		transaction := f.beginWrite()
		page := transaction.readPage(1)
		page[100] ^= 1
		require.NoError(t, transaction.writePage(1, page))
		require.NoError(t, transaction.commitAndRecord())
	}
	f.checkLog()
	for _, record := range f.log.records {
		if patch.IgnoresPrevious(record.Patches[0].Data) {
			imageCount++
		}
	}
	require.InDelta(t, 43, imageCount, 20, "a patch of 6 bytes becomes an image with probability 70 / 32,768")
}

func TestPartWithManyTinyPatchesFitsALogFrame(t *testing.T) {
	var encoder pageEncoder
	for page := range uint32(100_000) {
		encoder.patches = append(encoder.patches, chain.PagePatch{Page: 1<<31 + page, Data: []byte{2}, PreviousHash: 1 << 63})
	}
	log := &memoryLog{onAppend: func(record chain.Record) error {
		payload := nodelog.AppendEntry(nil, &nodelog.Entry{Kind: nodelog.KindRecord, Record: record})
		require.LessOrEqual(t, len(payload), logfile.MaxPayloadSize)
		return nil
	}}
	var writer recordWriter
	writer.startTransaction(log, chain.Position{Txid: 1})
	require.NoError(t, writer.addPatches(&encoder))
	_, err := writer.finishTransaction(chain.Checksum{})
	require.NoError(t, err)
}
