package judge

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"bilberry.dev/bilberry/internal/tools/checker/history"
)

// observation is a value that event returned.
type observation struct {
	event *history.Event
	value int64
}

// runningMaximum holds the observations that raised a maximum, in order of End.
type runningMaximum []observation

// buildRunningMaximum covers the events for which getValue returns true.
func (t *tenant) buildRunningMaximum(getValue func(*history.Event) (int64, bool)) (maximum runningMaximum) {
	for _, event := range slices.SortedFunc(slices.Values(t.events), func(x, y *history.Event) int { return cmp.Compare(x.End, y.End) }) {
		if value, ok := getValue(event); ok && (len(maximum) == 0 || value > maximum[len(maximum)-1].value) {
			maximum = append(maximum, observation{event, value})
		}
	}
	return maximum
}

// findBefore returns the highest observation that ended before start.
func (m runningMaximum) findBefore(start time.Duration) (observation, bool) {
	count := sort.Search(len(m), func(index int) bool { return m[index].event.End >= start })
	if count == 0 {
		return observation{}, false
	}
	return m[count-1], true
}

func (t *tenant) checkNeverDecreases(check Check, name string, getValue func(*history.Event) (int64, bool)) {
	maximum := t.buildRunningMaximum(getValue)
	for _, event := range t.events {
		value, ok := getValue(event)
		if earlier, found := maximum.findBefore(event.Start); ok && found && value < earlier.value {
			t.addViolation(check, "%s returned %s %d after %s returned %d", event, name, value, earlier.event, earlier.value)
		}
	}
}

// getLiveTxid returns the txid of the live database that event committed or read.
func getLiveTxid(event *history.Event) (int64, bool) {
	if txid, isCommit := getCommittedTxid(event); isCommit {
		return txid, true
	}
	if hasStatus(event) {
		return event.Reply.Status.CommitTxid, true
	}
	return event.Reply.Txid, event.Point == history.Point{} &&
		isAcknowledgedKind(event, history.KindRead, history.KindVacuum, history.KindExport, history.KindDownload, history.KindResolve, history.KindFork)
}

func getBackupTxid(event *history.Event) (int64, bool) {
	if !hasStatus(event) {
		return 0, false
	}
	return event.Reply.Status.BackupTxid, true
}

func getBackupTime(event *history.Event) (int64, bool) {
	if !hasStatus(event) || event.Reply.Status.BackupTime.IsZero() {
		return 0, false
	}
	return event.Reply.Status.BackupTime.UnixNano(), true
}

// checkRealTimeOrder also orders the partitions of checkLinearizability.
func (t *tenant) checkRealTimeOrder() {
	t.checkNeverDecreases(CheckLinearizability, "txid", getLiveTxid)
}

func (t *tenant) checkPositions() {
	t.checkNeverDecreases(CheckPosition, "backup_txid", getBackupTxid)
	committed := t.buildRunningMaximum(getLiveTxid)
	for _, event := range t.selectEvents(hasStatus) {
		status := event.Reply.Status
		if status.BackupTxid > status.CommitTxid {
			t.addViolation(CheckPosition, "%s returned backup_txid %d above commit_txid %d", event, status.BackupTxid, status.CommitTxid)
		}
		if earlier, _ := committed.findBefore(event.Start); event.Kind == history.KindSync && status.BackupTxid < earlier.value {
			t.addViolation(CheckPosition, "%s returned backup_txid %d after %s returned txid %d", event, status.BackupTxid, earlier.event, earlier.value)
		}
	}
}
