package judge

import (
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/tools/checker/history"
)

// publication holds the published txids and times that clients have seen.
type publication struct{ txids, times runningMaximum }

// includes reports whether the point of event was known to be published when event started.
func (p publication) includes(event *history.Event, baseTxid int64) bool {
	switch point := event.Point; {
	case point.Mark != "":
		return true
	case point.Txid != nil:
		published, _ := p.txids.findBefore(event.Start)
		return *point.Txid <= max(baseTxid, published.value)
	case point.Timestamp != nil:
		published, _ := p.times.findBefore(event.Start)
		return point.Timestamp.UnixNano() <= published.value
	}
	return event.Kind == history.KindRestore
}

// checkRestores requires that a published point is returned unless an allowed cause prevents it.
func (t *tenant) checkRestores() {
	published := publication{t.buildRunningMaximum(getBackupTxid), t.buildRunningMaximum(getBackupTime)}
	for _, event := range t.events {
		if event.GetErrorCode() == history.CodeTenantNotFound && !t.mayBeAbsent(event) {
			t.addViolation(CheckRestorable, "%s failed with %v", event, event.Error)
		}
	}
	for _, event := range t.selectEvents(isPointRequest) {
		latest, _ := published.txids.findBefore(event.Start)
		switch reply := event.Reply; {
		case len(reply.LeftoverFiles) > 0:
			t.addViolation(CheckRestorable, "%s left the files %q (error: %v)", event, reply.LeftoverFiles, event.Error)
		case !event.IsAcknowledged():
			if !t.isFailureAllowed(event, published) {
				t.addViolation(CheckRestorable, "%s failed with %v", event, event.Error)
			}
		case event.Point.Txid != nil && reply.Txid != *event.Point.Txid:
			t.addViolation(CheckContent, "%s returned txid %d, expected %d", event, reply.Txid, *event.Point.Txid)
		case event.Point == history.Point{} && reply.Txid < latest.value:
			t.addViolation(CheckRestorable, "%s returned txid %d as the latest after %s returned backup_txid %d", event, reply.Txid, latest.event, latest.value)
		}
	}
}

func (t *tenant) mayBeAbsent(event *history.Event) bool {
	return event.Kind != history.KindRestore && slices.ContainsFunc(t.byKind[history.KindDelete], func(deletion *history.Event) bool {
		return deletion.Tenant == t.name && deletion.Outcome != history.Refused && deletion.Start <= event.End
	})
}

func (t *tenant) isFailureAllowed(event *history.Event, published publication) bool {
	switch code := event.GetErrorCode(); {
	case isDamageFailure(event), code == history.CodeTenantNotFound:
		return true // They have their own checks.
	case code == history.CodeNotBackedUp:
		return !published.includes(event, t.baseTxid)
	case code == history.CodeTimestampUncertain:
		return t.mayBeUncertain(event, published)
	case code == history.CodePointExpired:
		return event.Point.Timestamp != nil && event.Point.Timestamp.Before(t.findCreationTime()) || event.Kind == history.KindMark && t.isExpiring()
	case event.Kind != history.KindRestore:
		return true // Any node may be unavailable.
	default:
		return code == history.CodeUnavailable && (t.header.IsExternal || t.overlapsFault(event, func(fault *history.Event) bool {
			return fault.FaultClass == history.ClassStore && fault.Node == "" && fault.Name != history.FaultRefusedUploads
		}))
	}
}

func (t *tenant) findCreationTime() time.Time {
	if status := t.creation.Reply.Status; status != nil {
		return status.CreatedAt
	}
	return time.Time{}
}
