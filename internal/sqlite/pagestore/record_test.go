package pagestore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/format/patch"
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
