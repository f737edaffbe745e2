package judge

import (
	"slices"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
)

// checkFailedRestores checks that each failure to select or restore a point has a permitted cause.
func (j *Judge) checkFailedRestores(t *tenant) {
	for _, call := range t.calls {
		switch {
		case call.Err == nil:
		case call.Kind.IsSQL() && strings.Contains(call.Err.Message, "disk image is malformed"):
			j.report("wrong_content", "SQLite got a wrong page: %s", call)
		case call.Kind == history.RestoreMirrored && call.Err.Code != failure.PointExpired:
			// The mirror trails its source, and has no copy of what that has lost at once.
			if failure.IsDamage(call.Err) && j.countDamages(call.End, isAnyDamage) == 0 && !j.hasAcceptedLoss(call.End) &&
				call.Point.Txid != nil {
				j.report("intact_point_failed", "no fault damaged the source: %s", call)
			}
		case call.Kind == history.Reset && (!failure.IsDamage(call.Err) || j.hasAcceptedLoss(call.End)):
			// Its point is not one of t.
		case call.Err.Code == failure.TimestampUncertain:
			j.checkUncertainTimestamp(t, call)
		case call.Kind == history.RestoreClosedTime && call.Err.Code == failure.NotBackedUp:
			j.report("time_not_closed", "%s", call)
		case call.Kind == history.RestoreClosedTime && call.Err.Code != failure.PointExpired:
			j.report("intact_point_failed", "in a verified and protected tenant: %s", call)
		case call.Err.Code == failure.PointExpired:
			if !j.MayHaveExpired(t.id, call.Point, call.End) && !j.mayBeInAcceptedLoss(t, call) {
				j.report("early_expiry", "with a retention of %s: %s", j.getRetention(t), call)
			}
		case call.Kind == history.RestorePublished || call.Kind == history.RestoreUndo:
			j.checkFailedTxid(t, call)
		case failure.IsDamage(call.Err):
			if !j.namesDamagedObject(call) && !j.mayBeInAcceptedLoss(t, call) {
				j.report("intact_point_failed", "no fault damaged the object: %s", call)
			}
		}
	}
}

func (j *Judge) checkFailedTxid(t *tenant, call *history.Call) {
	txid := *call.Point.Txid
	switch {
	case j.namesDamagedObject(call) || j.mayBeInAcceptedLoss(t, call):
	case call.Err.Code == failure.NotBackedUp && call.Kind == history.RestoreUndo:
		return // The restore does not wait for its publication.
	case call.Err.Code == failure.NotBackedUp && j.countDamages(call.End, isStreamDamage) > 0:
		j.report("damage_not_named", "a published txid fails without the key of the damaged object: %s, after %s", call,
			call.Basis)
		return
	default:
		j.report("intact_point_failed", "%s, after %s", call, call.Basis)
		return
	}
	if j.mayLackRecord(call) {
		return
	}
	if call.Kind == history.RestoreUndo {
		j.checkFailedUndo(t, call)
		return
	}
	if status := call.Basis.Status; status != nil && j.mustKnowDamage(t, call) {
		if containsTxid(status.Restorable, txid) {
			j.report("listed_point_failed", "%s, after %s", call, call.Basis)
		} else if !containsTxid(status.Lost, txid) && j.isVerified(t, call) &&
			!j.MayHaveExpired(t.id, call.Point, call.End) {
			j.report("unlisted_loss", "%s, after %s", call, call.Basis)
		}
	}
	if strings.Contains(call.Err.Key, "/packs/") && j.isVerified(t, call) && !j.hasDiskFault(call.End) &&
		!t.isRecoveredFromFormerOwner(call) {
		j.report("log_discarded", "no disk failed, but the repair of a pack that no segment covers lost a txid: %s", call)
	}
}

// isRecoveredFromFormerOwner reports whether failed met a pack of another node than the owner, and its txid
// restored later. That node has kept its log, and was down during the repair.
func (t *tenant) isRecoveredFromFormerOwner(failed *history.Call) bool {
	status := failed.Basis.Status
	return status != nil && !strings.HasPrefix(failed.Err.Key, "streams/"+status.Owner+"/") &&
		slices.ContainsFunc(t.calls, func(later *history.Call) bool {
			return later.Kind == history.RestorePublished && later.State != nil &&
				later.State.Txid == *failed.Point.Txid && later.Start.After(failed.End)
		})
}

// checkFailedUndo checks that no damage from before an in-place restore keeps its undo_txid from restoring.
func (j *Judge) checkFailedUndo(t *tenant, call *history.Call) {
	restored := call.Basis
	hasNewDamage := j.countDamages(call.End, isAnyDamage) > j.countDamages(restored.Start, isAnyDamage)
	if !hasNewDamage && restored.Status.CommitTxid > restored.UndoTxid &&
		!j.mayHaveLostDatabaseDuring(t.id, restored.Start, call.End) {
		j.report("undo_failed", "%s, after %s", call, restored)
	}
}

// mustKnowDamage reports whether the status that call tests must reflect all damage up to call.
func (j *Judge) mustKnowDamage(t *tenant, call *history.Call) bool {
	status := call.Basis.Status
	hasDetectedOnlyDamage := !status.Protected && len(status.Lost) > 0 && j.countDamages(call.End, isAnyDamage) == 1 &&
		!j.hasDiskFault(call.End)
	return hasDetectedOnlyDamage || j.isVerified(t, call)
}

// isVerified reports whether a verify call ran between the last damage and the call that restore tests.
func (j *Judge) isVerified(t *tenant, restore *history.Call) bool {
	damageCount := j.countDamages(restore.End, isAnyDamage)
	return slices.ContainsFunc(t.calls, func(call *history.Call) bool {
		return call.Verification != nil && call.End.Before(restore.Basis.Start) &&
			j.countDamages(call.Start, isAnyDamage) == damageCount &&
			!slices.ContainsFunc(j.history.DiskFaults, func(fault history.DiskFault) bool {
				return fault.ExceedsBound && fault.Time.After(restore.Basis.Start) && fault.Time.Before(restore.End)
			})
	})
}

// mayBeInAcceptedLoss reports whether the point of call may be among the commits that an operator gave up.
// A txid that was restorable before is among them only if a status lists it as lost, or none follows that could.
func (j *Judge) mayBeInAcceptedLoss(t *tenant, call *history.Call) bool {
	if !j.hasAcceptedLoss(call.End) {
		return false
	}
	if txid := call.Point.Txid; txid != nil && !t.wasListedAsRestorable(*txid, call) {
		return true
	}
	if call.Point.Txid != nil && j.countDamages(call.End, isAnyDamage) == 0 {
		return false
	}
	if call.Point.Time != nil && j.hasClockFault(call.End) {
		return true // The lost commits may really have any time.
	}
	mayHoldPoint := func(lost adminapi.Range) bool { return mayHold(lost, call.Point) }
	var hasLaterStatus bool
	for _, listing := range t.statuses {
		if slices.ContainsFunc(listing.Status.Lost, mayHoldPoint) {
			return true
		}
		// Every later time fails until the tenant has continued, and only then does its lost range end.
		isConclusive := call.Point.Txid != nil || listing.End.Before(call.Start)
		hasLaterStatus = hasLaterStatus || (isConclusive && listing.Start.After(j.findLastAcceptedLoss(call.End).End))
	}
	return !hasLaterStatus || t.followsLostHead(call)
}

// followsLostHead reports whether the last status before call lists its backup_txid as lost, and ends before the
// timestamp of call. No status can list a time that was not closed yet, and that time still selects a lost txid.
func (t *tenant) followsLostHead(call *history.Call) bool {
	for _, listing := range slices.Backward(t.statuses) {
		if status := listing.Status; listing.End.Before(call.Start) {
			return call.Point.Time != nil && call.Point.Time.AsTime().After(status.BackupTime) &&
				containsTxid(status.Lost, status.BackupTxid) && !t.hasWriteBetween(listing.End, call.Point.Time.AsTime())
		}
	}
	return false
}

// hasWriteBetween reports whether an acknowledged write certainly committed after start and before end.
func (t *tenant) hasWriteBetween(start, end time.Time) bool {
	return slices.ContainsFunc(t.heads, func(observed head) bool {
		write := observed.call
		return write.Kind == history.Write && write.Start.After(start) && write.End.Before(end.Add(-ClockTolerance))
	})
}

// mayHold reports whether point may select a txid of span.
func mayHold(span adminapi.Range, point chain.Point) bool {
	switch {
	case point.Txid != nil:
		return span.FromTxid <= *point.Txid && *point.Txid <= span.ToTxid
	case point.Time != nil:
		return !point.Time.AsTime().Before(span.FromTime) && !point.Time.AsTime().After(span.ToTime)
	}
	return true
}

func (t *tenant) wasListedAsRestorable(txid chain.Txid, before *history.Call) bool {
	return slices.ContainsFunc(t.statuses, func(call *history.Call) bool {
		return !call.End.After(before.Start) && containsTxid(call.Status.Restorable, txid)
	})
}

// checkDamageReports checks that the service reports no damage or loss that no fault caused.
func (j *Judge) checkDamageReports(t *tenant) {
	for _, call := range t.statuses {
		if len(call.Status.Lost) > 0 && j.countDamages(call.End, isDataDamage) == 0 && !j.hasAcceptedLoss(call.End) {
			j.report("false_damage", "txids are lost although no data object was damaged: %s", call)
			break
		}
	}
	for _, call := range t.calls {
		if call.Verification == nil {
			continue
		}
		for _, object := range call.Verification.Damaged {
			// A failed upload can tear a record copy.
			if !history.IsRecordCopy(object.Key) && !j.isDamaged(object.Key, call.End) && !j.hasAcceptedLoss(call.End) {
				j.report("false_damage", "no fault damaged %s: %s", object.Key, call)
			}
		}
	}
}
