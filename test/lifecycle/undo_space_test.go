package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadersOfDifferentImagesLeaveDiskSpaceForWrites(t *testing.T) {
	runOnSmallDisks(t, func(f *fixture) {
		const tableBytes = 9 << 20 // A transaction of this size starts a checkpoint.
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, name, "CREATE TABLE counters AS WITH RECURSIVE numbers(n) AS "+
			"(SELECT 1 UNION ALL SELECT n + 1 FROM numbers LIMIT 2304) SELECT 1000 AS counter, zeroblob(4000) FROM numbers"))
		var err error
		for index := 0; err == nil && index < usableBytes/tableBytes; index++ {
			f.openReadTransactions(1)
			_, err = f.admin.ExecuteSQL(f.ctx, name, "UPDATE counters SET counter = counter + 1")
			time.Sleep(100 * time.Millisecond)
		}
		require.NoError(f.t, err)
	})
}
