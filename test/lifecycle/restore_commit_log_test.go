package lifecycle_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/server/client"
)

// initialLog is that of createTenant(1).
var initialLog = []string{"0 uncounted import", "1 schema items", "2 items 1/0/0"}

// readCommitLog returns a line for each commit and lost range, from pages of two commits.
func (f *fixture) readCommitLog(caller *client.Client, tenant string, query adminapi.CommitQuery) (lines []string) {
	f.t.Helper()
	for cursor, isFirst := "", true; isFirst || cursor != ""; isFirst = false {
		var page adminapi.CommitList
		f.waitUntil(func() (err error) {
			page, err = caller.ListCommits(f.ctx, tenant, query, cursor, 2)
			return err
		})
		for _, lost := range page.Lost {
			lines = append(lines, fmt.Sprintf("lost %d-%d", lost.FromTxid, lost.ToTxid))
		}
		for _, commit := range page.Commits {
			words := []string{fmt.Sprint(commit.Txid)}
			if !commit.Counted {
				words = append(words, "uncounted", commit.Origin)
			} else if *commit.SchemaChanged {
				words = append(append(words, "schema"), commit.SchemaTables...)
			}
			for _, table := range commit.Tables {
				words = append(words, fmt.Sprintf("%s %d/%d/%d", table.Name, table.Inserted, table.Updated, table.Deleted))
			}
			lines = append(lines, strings.Join(strings.Fields(strings.Join(append(words, commit.Source), " ")), " "))
		}
		cursor = page.NextCursor
	}
	return lines
}

func (f *fixture) requireCommitLog(tenant string, laterLines ...string) {
	f.t.Helper()
	require.Equal(f.t, append(initialLog[:3:3], laterLines...), f.readCommitLog(f.admin, tenant, adminapi.CommitQuery{}))
}

func TestCommitLogHasUnpublishedCommitsAndOutlastsFailoverAndCompaction(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		f.owner.BlockStore()
		owner := f.connect(f.owner)
		f.requireSuccess(owner.ExecuteSQL(f.ctx, name, "INSERT INTO items SELECT randomblob(3000) FROM generate_series(1, 3000)"))
		f.requireSuccess(owner.ExecuteSQL(f.ctx, name, "DELETE FROM items WHERE rowid > 2"))
		unpublished := []string{"3 items 3000/0/0", "4 items 0/0/2999"}
		require.Equal(f.t, unpublished, f.readCommitLog(owner, name, adminapi.CommitQuery{FromTxid: new(chain.Txid(3))}))

		f.useOtherNode(f.owner)
		f.killNode(f.owner)
		f.waitForFailover(f.owner)
		f.requireCommitLog(name, unpublished...)
		f.commit("UPDATE items SET payload = 1")
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		f.requireCommitLog(name, append(unpublished, "5 items 0/2/0")...)
		require.Equal(f.t, unpublished[:1], f.readCommitLog(f.admin, name, adminapi.CommitQuery{MinRows: 3000, SkipUncounted: true}))
	})
}

func TestCommitLogListsInPlaceRestoresWhateverTheFilter(t *testing.T) {
	runWithMistake(t, newSwitchSettings(), func(f *fixture) {
		f.switchToTarget()
		f.insertRows(1)
		f.rewindToTxid(switchedTxid)
		query := adminapi.CommitQuery{Table: "bulk", MinRows: 400}
		require.Equal(f.t, []string{"0 uncounted import", "3 schema bulk bulk 400/0/0", "5 bulk 0/400/0", "7 uncounted rewind", "9 uncounted rewind"},
			f.readCommitLog(f.admin, name, query))
	})
}

func TestCommitLogListsTheTxidsOfAnAcceptedLoss(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		unblock := f.commitUnpublishedRow()
		f.killNode(f.owner)
		unblock()
		f.loseDisks(f.Machines[1:])
		f.acceptLoss(f.owner)
		f.requireGaps(1, 1)
		base := 2 + manifest.GapTxidCount
		require.Equal(f.t, []string{fmt.Sprintf("lost 3-%d", base-1), fmt.Sprint(base+1, " items 1/0/0")},
			f.readCommitLog(f.admin, name, adminapi.CommitQuery{FromTxid: new(chain.Txid(3))}))
	})
}

func TestCommitLogOfADormantTenantAndOfItsFork(t *testing.T) {
	runWithSettings(t, newDormancySettings(), func(f *fixture) {
		f.createTenant(1)
		f.createFork(name, "copy", "")
		f.insertRows(1)
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, "copy", "DELETE FROM items"))
		f.deleteUntilDormant()
		require.Equal(f.t, []string{initialLog[0] + " " + name, initialLog[1] + " " + name, initialLog[2] + " " + name, "3 items 1/0/0", "4 items 0/0/2"},
			f.readCommitLog(f.admin, "copy", adminapi.CommitQuery{}))
		f.requireCommitLog(name, "3 items 1/0/0")
		f.requireCommitLog("id:"+f.id.String(), "3 items 1/0/0")

		token, err := f.admin.CreateToken(f.ctx, "copy", adminapi.TokenRequest{Access: adminapi.AccessOwner})
		require.NoError(f.t, err)
		require.Equal(f.t, []string{"3 items 1/0/0", "4 items 0/0/2"}, f.readCommitLog(f.NewClient(f.owner, token.Token), "copy", adminapi.CommitQuery{}),
			"an owner token does not see the source's history")
	})
}

func TestCommitLogRefusesInvalidParameters(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		for _, query := range []string{
			"from_txid=-1", "to_txid=", "to_txid=18446744073709551615", "from_txid=3&to_txid=2", "from_time=yesterday", "table=",
			"from_time=2030-01-02T00:00:00Z&to_time=2030-01-01T00:00:00Z", "schema_changed=maybe", "min_rows=1.5", "cursor=x", "limit=0",
		} {
			_, err := client.Call[adminapi.CommitList](f.ctx, f.admin, http.MethodGet, "/v1/tenants/"+name+"/commits?"+query, nil)
			f.requireCode(failure.InvalidRequest, err)
			parameter, _, _ := strings.Cut(query, "=")
			require.ErrorContains(f.t, err, parameter)
		}
	})
}
