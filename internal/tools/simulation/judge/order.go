package judge

import "bilberry.dev/bilberry/internal/tools/simulation/history"

// checkOrder checks that no call sees an earlier state than a call that ended before it started.
func (j *Judge) checkOrder(t *tenant) {
	for _, later := range t.heads {
		for _, earlier := range t.heads {
			if !earlier.call.End.Before(later.call.Start) {
				break
			}
			if later.txid < earlier.txid || later.txid == earlier.txid && later.call.Kind == history.Write {
				j.report("lost_write", "%s went back from txid %d to %d: %s, then %s", t.name, earlier.txid, later.txid,
					earlier.call, later.call)
				return
			}
		}
	}
}

// checkPositions checks that backup_txid never decreases, and that a sync covers all earlier commits.
func (j *Judge) checkPositions(t *tenant) {
	for _, later := range t.statuses {
		if later.Status.BackupTxid > later.Status.CommitTxid {
			j.report("position", "backup_txid exceeds commit_txid: %s", later)
		}
		for _, earlier := range t.heads {
			if !earlier.call.End.Before(later.Start) {
				break
			}
			if status := earlier.call.Status; status != nil && status.ID == t.id &&
				later.Status.BackupTxid < status.BackupTxid {
				j.report("position", "backup_txid decreased: %s, then %s", earlier.call, later)
				return
			}
			if later.Kind == history.Sync && later.Status.BackupTxid < earlier.txid {
				j.report("position", "a sync omits txid %d: %s, then %s", earlier.txid, earlier.call, later)
				return
			}
		}
	}
}
