package judge

import (
	"testing"

	"bilberry.dev/bilberry/internal/tools/checker/history"
)

func (f *fixture) addMark(txid int64) *history.Event {
	event := f.addReceipt(history.KindMark, txid)
	event.Name = "before"
	return event
}

func (f *fixture) addMarkList(creations ...*history.Event) {
	event := f.addEvent(history.KindMarks)
	for _, creation := range creations {
		event.Reply.Marks = append(event.Reply.Marks, history.Mark{Name: creation.Name, Receipt: creation.Reply.Receipt})
	}
}

// addMarkRestore adds a restore of the mark of creation, which returns txid.
func (f *fixture) addMarkRestore(creation *history.Event, txid int64) *history.Event {
	event := f.addFile(history.KindRestore, txid)
	event.Point = history.Point{Mark: creation.Name, Txid: creation.Point.Txid}
	return event
}

func TestMarkMustKeepItsState(t *testing.T) {
	for name, test := range map[string]struct {
		finish   func(f *fixture, mark *history.Event)
		expected Check
	}{
		"kept": {finish: func(f *fixture, mark *history.Event) {
			f.addMarkList(f.addMark(2))
			setFailure(f.addMark(3), history.Refused, "conflict")
			f.addMarkRestore(mark, 2)
		}},
		"moved":      {func(f *fixture, _ *history.Event) { f.addMark(3) }, CheckMark},
		"not listed": {func(f *fixture, _ *history.Event) { f.addMarkList() }, CheckMark},
		"listed at another txid": {func(f *fixture, _ *history.Event) {
			f.addMarkList(setName(f.addReceipt(history.KindResolve, 3), "before"))
		}, CheckMark},
		"listed although refused": {func(f *fixture, mark *history.Event) {
			f.addMarkList(mark)
			setFailure(mark, history.Refused, history.CodeUnavailable)
		}, CheckRefusedRequest},
		"not found": {func(f *fixture, mark *history.Event) {
			setFailure(f.addMarkRestore(mark, 2), history.Refused, history.CodeNotFound).Kind = history.KindDownload
		}, CheckMark},
		"restores another txid": {func(f *fixture, mark *history.Event) { f.addMarkRestore(mark, 3) }, CheckContent},
		"expired": {func(f *fixture, mark *history.Event) {
			f.addEvent(history.KindShortenRetention)
			setFailure(f.addMarkRestore(mark, 2), history.Refused, history.CodePointExpired)
		}, CheckRestorable},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			test.finish(f, f.addMark(2))
			f.requireOnlyViolation(test.expected)
		})
	}
}

func setName(event *history.Event, name string) *history.Event {
	event.Name = name
	return event
}
