package judge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/tools/checker/history"
	"bilberry.dev/bilberry/internal/tools/checker/model"
)

// addDiff adds a diff whose changes are the result of edit.
func (f *fixture) addDiff(fromTxid, toTxid int64, edit func([]model.RowChange) []model.RowChange) *history.Event {
	from, to := f.states[fromTxid], f.states[toTxid]
	from.AreRowHashesRequired, to.AreRowHashesRequired = true, true
	require.NoError(f.t, model.Replay(f.states[0]))
	event := f.addEvent(history.KindDiff)
	event.FromTxid, event.Point.Txid, event.Reply.Diff = fromTxid, &toTxid, model.SummarizeChanges(edit(model.CompareStates(from, to)))
	return event
}

func TestDiffsMustEqualTheReplayedRows(t *testing.T) {
	keepChanges := func(changes []model.RowChange) []model.RowChange { return changes }
	f := newFixture(t)
	f.addDiff(3, 0, keepChanges)
	setFailure(f.addDiff(1, 2, keepChanges), history.Refused, history.CodeUnavailable)
	report := f.buildReport()
	require.Empty(t, report.Violations)
	require.Equal(t, 1, report.DiffCount)

	f.addDiff(1, 3, func(changes []model.RowChange) []model.RowChange { return changes[1:] })
	f.addDiff(1, 3, func(changes []model.RowChange) []model.RowChange { return append(changes, changes[0]) })
	f.addDiff(1, 3, func(changes []model.RowChange) []model.RowChange {
		changes[0].BeforeHash, changes[0].AfterHash = changes[0].AfterHash, changes[0].BeforeHash
		return changes
	})
	setFailure(f.addDiff(1, 2, keepChanges), history.Unknown, history.CodeInternal)
	require.Equal(t, map[Check]int{CheckContent: 3, CheckRestorable: 1}, f.buildReport().ViolationCounts)
}
