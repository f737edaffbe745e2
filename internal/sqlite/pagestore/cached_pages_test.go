package pagestore

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// ReadCachedPage implements chain.PageCache for every page but each tenth.
func (b *memoryBase) ReadCachedPage(number uint32, page []byte) bool {
	copy(page, b.content[int(number-1)*b.pageSize:])
	return number%10 != 0
}

func TestCachedPagesAreExactAndKeptInTheBackground(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, startSparse(200))
		before, page := f.store.BeginRead(), make([]byte, f.pageSize)
		defer before.Close()
		require.False(t, before.ReadCachedPage(1, page), "the base is not open yet")
		f.commitPages(5, 6, 200)
		for number := 1; number <= 201; number++ {
			isCached := before.ReadCachedPage(uint32(number), page)
			require.Equal(t, number%10 != 0 && number != 5 && number != 6 && number <= 200, isCached, number)
			if isCached {
				require.Equal(t, f.history[0][(number-1)*f.pageSize:][:f.pageSize], page)
			}
		}
		f.commitPages(100, 120, 200) // races with the goroutine
		time.Sleep(2 * sparseSaveDelay)
		require.Equal(t, 17, f.store.GetHydration().AbsentCount)
		f.checkView(before)
		f.runCheckpoint()
		f.restartStore()
		f.checkCurrentState()
	})
}

func TestTransactionReadsNoCachedPageThatItHasChanged(t *testing.T) {
	f := newFixture(t, startSparse(50), spillAfterFourPages)
	require.NoError(t, f.readPages(t.Context(), 1, 1))
	transaction, err := f.store.BeginWrite(t.Context())
	require.NoError(t, err)
	defer transaction.Rollback()
	page := make([]byte, f.pageSize)
	for number := uint32(2); number <= 8; number++ {
		require.NoError(t, transaction.WritePage(number, page))
	}
	require.NoError(t, transaction.Truncate(30))
	require.NoError(t, transaction.Truncate(50))
	for number, expected := range map[uint32]bool{2: false, 8: false, 9: true, 29: true, 31: false} {
		require.Equal(t, expected, transaction.ReadCachedPage(number, page), number)
	}
}
