package judge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/tools/checker/history"
	"bilberry.dev/bilberry/internal/tools/checker/model"
)

// addCommitLog lists txids 1 to 3, which are writes, and txid 4, which is an in-place restore.
func (f *fixture) addCommitLog() *history.CommitLog {
	f.addRestoreInPlace(2)
	for _, state := range f.states {
		state.IsSummaryRequired = true
	}
	require.NoError(f.t, model.Replay(f.states[0]))
	log := &history.CommitLog{Query: history.CommitQuery{ToTxid: 9, MinRows: 1}, LatestTxid: 4}
	for txid := int64(1); txid <= 3; txid++ {
		log.Commits = append(log.Commits, history.Commit{Txid: txid, Timestamp: getCommitTime(txid), Counted: true, Summary: f.states[txid].Summary})
	}
	log.Commits = append(log.Commits, history.Commit{Txid: 4})
	f.addEvent(history.KindCommits).Reply.CommitLog = log
	return log
}

func TestExactCommitLogPasses(t *testing.T) {
	f := newFixture(t)
	first := f.addCommitLog().Commits[0]
	require.Equal(t, []string{"item", "ledger", "note", "total"}, first.SchemaTables)
	require.Contains(t, first.Tables, history.RowCounts{Name: "ledger", Inserted: 1})
	report := f.buildReport()
	require.Empty(t, report.Violations)
	require.Equal(t, 3, report.SummaryCount)
}

func TestFalsifiedCommitLogFails(t *testing.T) {
	for name, falsify := range map[string]func(*history.CommitLog){
		"a count is wrong":           func(log *history.CommitLog) { log.Commits[1].Tables[0].Updated++ },
		"a schema change is missing": func(log *history.CommitLog) { log.Commits[0].SchemaChanged = false },
		"a write has no counts":      func(log *history.CommitLog) { log.Commits[1].Counted = false },
		"a time is wrong":            func(log *history.CommitLog) { log.Commits[1].Timestamp = getCommitTime(7) },
		"a write is omitted":         func(log *history.CommitLog) { log.Commits = log.Commits[1:] },
		"a restore is omitted":       func(log *history.CommitLog) { log.Commits = log.Commits[:3] },
		"a commit is repeated":       func(log *history.CommitLog) { log.Commits = append(log.Commits, log.Commits[3]) },
		"the filter is ignored":      func(log *history.CommitLog) { log.Query.MinRows = 1000 },
		"the log is stale":           func(log *history.CommitLog) { log.Commits, log.LatestTxid = log.Commits[:3], 3 },
		"a loss has no cause": func(log *history.CommitLog) {
			log.Commits, log.Lost = log.Commits[1:], history.Ranges{{FromTxid: 1, ToTxid: 1}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			falsify(f.addCommitLog())
			require.Contains(t, f.buildReport().ViolationCounts, CheckCommitLog)
		})
	}
}
