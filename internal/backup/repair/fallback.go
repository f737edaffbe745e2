package repair

import (
	"slices"

	"bilberry.dev/bilberry/internal/backup/scrub"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// The latest point has two paths: the newest snapshot, and the generation before that. Once a read has
// found the second broken, the position waits for one read of the first, whose damage would otherwise stay unnoticed.

// holdIfFallbackIsLost holds the position if found, confirmed damage to the history,
// has a segment of the generation that ends at the newest snapshot. It does no I/O.
func (t *Tracker) holdIfFallbackIsLost(found scrub.Result) {
	m := t.Repairer.Committer.Manifest()
	if !slices.ContainsFunc(found.Objects, func(object verify.Object) bool {
		return object.Kind == manifest.KindSegment && object.EndTxid == m.FindHistoryEnd().Txid && !verify.IsMarked(m, object)
	}) {
		return
	}
	t.update(func() { t.fallbackLossCount++ })
	t.WakePlanner()
}

// awaitsLatestCheck requires mutex.
func (t *Tracker) awaitsLatestCheck() bool { return t.fallbackLossCount > t.checkedFallbackLossCount }

// beginLatestCheck precedes a read of the latest path, which isNeeded for a hold. complete ends the holds before the call.
func (t *Tracker) beginLatestCheck() (complete func(), isNeeded bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	lossCount := t.fallbackLossCount
	return func() {
		t.update(func() { t.checkedFallbackLossCount = max(t.checkedFallbackLossCount, lossCount) })
	}, t.awaitsLatestCheck()
}
