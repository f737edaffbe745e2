package compatibility_test

import (
	"math"
	"path"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/commitlog"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

var fixturesWithoutSummaries = []string{"v1", "v129", "v2", "v3", "v4", "v5", "v5b"}

func TestCommitLogHasEveryStoredCommit(t *testing.T) {
	runOnEachFixture(t, func(t *testing.T, fixture storedFixture) {
		store, countedCommitCount := memstore.New(), 0
		fixture.uploadObjects(t, store)
		query := restore.CommitQuery{ToTime: math.MaxInt64, Limit: math.MaxInt}
		hasSummaries := !slices.Contains(fixturesWithoutSummaries, path.Base(t.Name()))
		if !hasSummaries {
			query.Filter = commitlog.Filter{Table: "absent", MinRows: 1 << 40} // It must drop no commit without counts.
		}
		for name, tenant := range fixture.tenants {
			id, err := catalog.ResolveName(t.Context(), store, name)
			require.NoError(t, err)
			reader, err := restore.Open(t.Context(), store, id)
			require.NoError(t, err)
			query.FromTxid, query.ToTxid = tenant.States[0].Txid+1, tenant.PublishedTxid
			page := restore.NewCommitPage(query)
			require.NoError(t, reader.SearchCommits(t.Context(), page, tenant.PublishedTxid))
			require.Len(t, page.Commits, int(tenant.PublishedTxid-tenant.States[0].Txid), name)
			for index, commit := range page.Commits {
				require.Equal(t, chain.TimeOf(tenant.States[index+1].Timestamp), commit.Time, "txid %d of %s", commit.Txid, name)
				if changes, _ := commitlog.DecodeChanges(commit.Summary.Changes); len(changes.Tables) > 0 {
					countedCommitCount++
				}
			}
		}
		require.Equal(t, hasSummaries, countedCommitCount > 0)
	})
}
