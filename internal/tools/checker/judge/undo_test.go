package judge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/tools/checker/history"
	"bilberry.dev/bilberry/internal/tools/checker/model"
)

// commitNotes adds a transaction that sets the notes, and its restore.
func (f *fixture) commitNotes(notes model.Notes) {
	f.states = append(f.states, f.states[f.getLastTxid()].AddUndo(notes))
	f.addFile(history.KindRestore, f.getLastTxid())
}

func (f *fixture) addUndoCall(kind history.Kind, undo history.Undo, counts history.UndoCounts) *history.Event {
	event := f.addEvent(kind)
	undo.Attempt = int64(len(f.events))
	event.Undo, event.Reply.UndoCounts, event.Reply.UndoTxid, event.Reply.Txid = undo, counts, f.getLastTxid(), f.getLastTxid()+1
	return event
}

// addRevert adds writes, and then a call that reverts txids 1 to 3 with conflicts. The caller commits notes.
func (f *fixture) addRevert() (event *history.Event, notes model.Notes) {
	later := []model.Notes{f.states[3].Notes}
	var counts history.UndoCounts
	for counts.ConflictCount == 0 {
		f.addWrite()
		later = append(later, f.states[f.getLastTxid()].Notes)
		notes, counts = model.RevertNotes(f.states[0].Notes, later)
	}
	require.Positive(f.t, counts.Deleted)
	return f.addUndoCall(history.KindRevert, history.Undo{FromTxid: 1, ToTxid: 3, OnConflict: history.OnConflictSkip}, counts), notes
}

// addTableRestore adds a call that restores the table to txid 1. The caller commits notes.
func (f *fixture) addTableRestore() (event *history.Event, notes model.Notes) {
	notes = f.states[1].Notes
	return f.addUndoCall(history.KindRestoreTable, history.Undo{ToTxid: 1}, history.UndoCounts{RowCount: notes.CountRows()}), notes
}

func (f *fixture) addRepetition(first *history.Event) *history.Event {
	event := f.addEvent(first.Kind)
	event.Undo, event.Reply = first.Undo, first.Reply
	return event
}

func TestRevertsAndTableRestoresMustEqualTheModel(t *testing.T) {
	for kind, addCall := range map[string]func(*fixture) (*history.Event, model.Notes){"revert": (*fixture).addRevert, "table": (*fixture).addTableRestore} {
		for name, test := range map[string]struct {
			finish   func(f *fixture, call *history.Event, notes model.Notes)
			expected Check
		}{
			"repeated after a later write": {finish: func(f *fixture, call *history.Event, notes model.Notes) {
				f.commitNotes(notes)
				f.addWrite()
				f.addRepetition(call)
			}},
			"answered only when repeated": {finish: func(f *fixture, call *history.Event, notes model.Notes) {
				f.commitNotes(notes)
				f.addRepetition(call)
				setFailure(call, history.Unknown, history.CodeTransport)
			}},
			"never answered": {finish: func(f *fixture, call *history.Event, notes model.Notes) {
				setFailure(call, history.Unknown, history.CodeTransport)
				f.commitNotes(notes)
				f.addWrite()
				f.addFile(history.KindRestore, f.getLastTxid())
			}},
			"wrong rows": {func(f *fixture, _ *history.Event, _ model.Notes) { f.commitNotes(f.states[2].Notes) }, CheckContent},
			"wrong rows without an answer": {func(f *fixture, call *history.Event, _ model.Notes) {
				setFailure(call, history.Unknown, history.CodeTransport)
				f.commitNotes(f.states[2].Notes)
			}, CheckTxidMeaning},
			"committed although refused": {func(f *fixture, call *history.Event, notes model.Notes) {
				setFailure(call, history.Refused, history.CodeUnavailable)
				f.commitNotes(notes)
			}, CheckTxidMeaning},
			"wrong count": {func(f *fixture, call *history.Event, notes model.Notes) {
				call.Reply.UndoCounts.ConflictCount++
				f.commitNotes(notes)
			}, CheckUndo},
			"not committed": {func(_ *fixture, call *history.Event, _ model.Notes) { call.Reply.Txid = 0 }, CheckUndo},
			"two transactions": {func(f *fixture, call *history.Event, notes model.Notes) {
				call.Reply.UndoTxid--
				f.commitNotes(notes)
			}, CheckUndo},
			"another reply to a repetition": {func(f *fixture, call *history.Event, notes model.Notes) {
				f.commitNotes(notes)
				f.addRepetition(call).Reply.Txid++
			}, CheckUndo},
		} {
			t.Run(kind+" "+name, func(t *testing.T) {
				f := newFixture(t)
				call, notes := addCall(f)
				test.finish(f, call, notes)
				f.requireOnlyViolation(test.expected)
			})
		}
	}
}

// requireOnlyViolation requires none if expected is empty.
func (f *fixture) requireOnlyViolation(expected Check) {
	report := f.buildReport()
	require.Equal(f.t, expected != "", len(report.Violations) > 0, report.Violations)
	for _, violation := range report.Violations {
		require.Equal(f.t, expected, violation.Check, violation.Message)
	}
}

func TestUnansweredTableRestoreExplainsOnlyOneTxid(t *testing.T) {
	f := newFixture(t)
	call, notes := f.addTableRestore()
	setFailure(call, history.Unknown, history.CodeTransport)
	f.commitNotes(notes)
	f.addWrite()
	setFailure(f.addRepetition(call), history.Unknown, history.CodeTransport)
	f.commitNotes(notes)
	f.requireOnlyViolation(CheckUndo)
}

func TestRevertMustFailOnAConflictUnlessItSkips(t *testing.T) {
	f := newFixture(t)
	call, notes := f.addRevert()
	call.Undo.OnConflict = history.OnConflictFail
	f.commitNotes(notes)
	f.requireOnlyViolation(CheckUndo)
}
