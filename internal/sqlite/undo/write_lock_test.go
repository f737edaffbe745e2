package undo_test

import (
	"fmt"
	"testing"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

// TestWriteLockOfARestoreDoesNotGrowWithItsTable counts the pages of the one commit, all of which are written under the lock.
func TestWriteLockOfARestoreDoesNotGrowWithItsTable(t *testing.T) {
	t.Parallel()
	const rowCount = 3000
	d := openTenant(t, enginetest.Options{}, "CREATE TABLE t(padding);"+series+"INSERT INTO t SELECT randomblob(4000) FROM s")
	d.requireRestore(adminapi.RestoreTableRequest{Table: "t", NewName: "copy"})
	pageCount, lastTxid := 0, chain.Txid(len(d.images)-1)
	for record := range d.listRecords(lastTxid-1, lastTxid) {
		pageCount += len(record.Patches)
	}
	var violation error
	if pageCount > rowCount/2 {
		violation = fmt.Errorf("the restore wrote %d pages under one write lock", pageCount)
	}
	knownbug.ExpectFailure(t, "v40", "pages under one write lock", violation)
}
