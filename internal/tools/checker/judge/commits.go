package judge

import (
	"slices"

	"bilberry.dev/bilberry/internal/tools/checker/history"
)

func isCommitListing(event *history.Event) bool {
	return isAcknowledgedKind(event, history.KindCommits)
}

// findTransaction returns the transaction txid, or an empty one if no other reply shows it.
func (t *tenant) findTransaction(txid int64) *transaction {
	if found := t.findCommitter(txid).transactions[txid]; found != nil {
		return found
	}
	return new(transaction)
}

func (x *transaction) isKind(kinds ...history.Kind) bool {
	return x.request != nil && slices.Contains(kinds, x.request.Kind)
}

// getLastCoveredTxid returns the end of the txids of which log makes a statement.
func getLastCoveredTxid(log *history.CommitLog) int64 { return min(log.Query.ToTxid, log.LatestTxid) }

func (t *tenant) requireSummaries() {
	for _, event := range t.selectEvents(isCommitListing) {
		log := event.Reply.CommitLog
		for txid := log.Query.FromTxid; txid <= getLastCoveredTxid(log); txid++ {
			if state := t.findTransaction(txid).state; state != nil {
				state.IsSummaryRequired = true
			}
		}
	}
}

func isSelected(query history.CommitQuery, summary history.Summary) bool {
	rowCount, hasTable := int64(0), query.Table == "" || slices.Contains(summary.SchemaTables, query.Table)
	for _, table := range summary.Tables {
		if query.Table == "" || query.Table == table.Name {
			rowCount, hasTable = rowCount+table.Inserted+table.Updated+table.Deleted, true
		}
	}
	return hasTable && rowCount >= query.MinRows
}

// checkCommitLog requires that each listing has exactly the selected commits, with the counts of the replayed SQL.
func (t *tenant) checkCommitLog() {
	committed := t.buildRunningMaximum(getCommittedTxid)
	for _, event := range t.selectEvents(isCommitListing) {
		log := event.Reply.CommitLog
		if known, _ := committed.findBefore(event.Start); log.LatestTxid < known.value || log.LatestTxid > t.lastTxid && len(t.byKind[history.KindAudit]) > 0 {
			t.addViolation(CheckCommitLog, "%s has latest_txid %d, expected %d to %d", event, log.LatestTxid, known.value, t.lastTxid)
		}
		if len(log.Lost) > 0 && t.findDamage(event, func(key string) bool { return isPackKey(key) || t.isChainKey(key) }) == nil {
			t.addViolation(CheckCommitLog, "%s lists %v as lost, but the checker damaged none of the tenant's data", event, log.Lost)
		}
		commits := log.Commits
		for txid := log.Query.FromTxid; txid <= getLastCoveredTxid(log); txid++ {
			if len(commits) > 0 && commits[0].Txid == txid {
				t.checkListedCommit(event, commits[0])
				commits = commits[1:]
			} else if !log.Lost.Contains(txid) && t.mustBeListed(log.Query, txid) {
				t.addViolation(CheckCommitLog, "%s omits txid %d from the result of %+v", event, txid, log.Query)
			}
		}
		if len(commits) > 0 {
			t.addViolation(CheckCommitLog, "%s has txid %d out of order, or outside %+v", event, commits[0].Txid, log.Query)
		}
	}
}

func (t *tenant) mustBeListed(query history.CommitQuery, txid int64) bool {
	switch transaction := t.findTransaction(txid); {
	case txid == 0:
		return t.findCommitter(0).creation.OperationID != 0 // an import
	case transaction.isKind(history.KindWrite) && transaction.state != nil:
		return isSelected(query, transaction.state.Summary)
	default:
		return transaction.isKind(history.KindRestoreInPlace, history.KindReset) || isSelected(query, history.Summary{})
	}
}

func (t *tenant) checkListedCommit(event *history.Event, commit history.Commit) {
	transaction, query := t.findTransaction(commit.Txid), event.Reply.CommitLog.Query
	if receipt := transaction.receiptEvent; receipt != nil && !receipt.Reply.Timestamp.Equal(commit.Timestamp) {
		t.addViolation(CheckCommitLog, "%s has txid %d at %s, but %s has it at %s", event, commit.Txid, commit.Timestamp, receipt, receipt.Reply.Timestamp)
	}
	switch isWrite := transaction.isKind(history.KindWrite); {
	case !commit.Counted:
		// An external cluster may be in an upgrade.
		if isWrite && !t.header.IsExternal {
			t.addViolation(CheckCommitLog, "%s has no row counts of txid %d", event, commit.Txid)
		}
	case !isSelected(query, commit.Summary):
		t.addViolation(CheckCommitLog, "%s has txid %d, which %+v does not select", event, commit.Txid, query)
	case transaction.isKind(history.KindRestoreInPlace, history.KindReset):
		t.addViolation(CheckCommitLog, "%s claims row counts for txid %d, which is %s", event, commit.Txid, transaction.request)
	case transaction.mayBeUndo:
		t.checkListedUndo(event, commit)
	case transaction.state != nil:
		var expected history.Summary // of a VACUUM
		if isWrite {
			expected = transaction.state.Summary
		}
		if commit.SchemaChanged != expected.SchemaChanged || !slices.Equal(commit.Tables, expected.Tables) ||
			!slices.Equal(commit.SchemaTables, expected.SchemaTables) {
			t.addViolation(CheckCommitLog, "%s has %+v for txid %d, expected %+v", event, commit.Summary, commit.Txid, expected)
		}
		t.report.SummaryCount++
	}
}
