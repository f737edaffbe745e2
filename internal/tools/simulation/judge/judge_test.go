package judge

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
	"bilberry.dev/bilberry/internal/tools/simulation/ledger"
)

const (
	segmentKey = "tenants/01000000000000000000000000000000/segments/1"
	packKey    = "streams/node-1/1/packs/1"
	retention  = time.Hour
)

var firstID, secondID = chain.TenantID{1}, chain.TenantID{2}

// builder writes a history of calls that do not overlap. It starts with the creation
// of the tenant firstID (call 1), and two writes (calls 2 and 3, txids 1 and 2).
type builder struct {
	history.History
	now time.Time
}

func newBuilder() *builder {
	b := &builder{now: time.Unix(1e9, 0)}
	b.Retentions = map[chain.TenantID]time.Duration{firstID: retention, secondID: retention}
	b.addStatus(history.Create, firstID, 0)
	b.addState(history.Write, 1, "2,")
	b.addState(history.Write, 2, "2,3,")
	return b
}

func (b *builder) advance() time.Time {
	b.now = b.now.Add(10 * time.Second)
	return b.now
}

func (b *builder) addCall(kind history.Kind, outcome history.Outcome) *history.Call {
	call := &history.Call{ID: len(b.Calls) + 1, Kind: kind, Name: "shop", Tenant: firstID, Start: b.advance(),
		End: b.advance(), Outcome: outcome}
	b.Calls = append(b.Calls, call)
	return call
}

func (b *builder) addState(kind history.Kind, txid chain.Txid, content ledger.Ledger) *history.Call {
	call := b.addCall(kind, history.Acknowledged)
	call.State = &history.State{Txid: txid, Ledger: &content}
	return call
}

func (b *builder) addStatus(kind history.Kind, id chain.TenantID, txid chain.Txid) *history.Call {
	call := b.addCall(kind, history.Acknowledged)
	call.Tenant, call.Status = id, &adminapi.TenantStatus{
		Name: "shop", ID: id, CommitTxid: txid, BackupTxid: txid, Protected: true, Restorable: []adminapi.Range{{ToTxid: txid}},
	}
	return call
}

func (b *builder) addFailure(kind history.Kind, point chain.Point, code failure.Code, key string, basis *history.Call) {
	call := b.addCall(kind, history.Refused)
	call.Point, call.Err, call.Basis = point, &failure.Error{Code: code, Key: key}, basis
}

// addOvertakenAnswer resolves a time to txid 2, and then commits txid 3 with an earlier time.
func (b *builder) addOvertakenAnswer() chain.Point {
	b.ClockFaults = append(b.ClockFaults, b.now)
	point := chain.AtTime(chain.TimeOf(b.advance()))
	b.addState(history.Resolve, 2, "2,3,").Point = point
	b.addState(history.Write, 3, "2,3,5,").State.CommitTime = point.Time.AsTime().Add(-time.Second)
	return point
}

// addFailedTxid adds a status that lists lost, and a failed restore of txid 1.
func (b *builder) addFailedTxid(code failure.Code, key string, restorable, lost []adminapi.Range) {
	basis := b.addStatus(history.Status, firstID, 2)
	basis.Status.Restorable, basis.Status.Lost = restorable, lost
	b.addFailure(history.RestorePublished, chain.AtTxid(1), code, key, basis)
}

func (b *builder) addUncertainTime(first, last chain.Txid) {
	b.addFailure(history.RestoreTime, chain.AtTime(chain.TimeOf(b.advance())), failure.TimestampUncertain, "", nil)
	refusal := b.Calls[len(b.Calls)-1].Err
	refusal.FromTxid, refusal.ToTxid = &first, &last
}

// addExpiredFork adds an unanswered fork that is only seen deleted, and whose txid has expired after delay.
func (b *builder) addExpiredFork(delay time.Duration) {
	b.addCall(history.Fork, history.Unknown).Target = "copy"
	basis := b.addStatus(history.Status, secondID, 0)
	deletedAt := b.now
	basis.Name, basis.Status.Name, basis.Status.DeletedAt = "copy", "copy", &deletedAt
	b.now = b.now.Add(delay)
	b.addFailure(history.RestorePublished, chain.AtTxid(0), failure.PointExpired, "", basis)
	restore := b.Calls[len(b.Calls)-1]
	restore.Name, restore.Tenant = "copy", secondID
}

func (b *builder) addDamage(key string, kind history.DamageKind) {
	b.Damages = append(b.Damages, history.Damage{Time: b.advance(), Key: key, Kind: kind})
}

func (b *builder) addDiskFault(exceedsBound bool) {
	b.DiskFaults = append(b.DiskFaults, history.DiskFault{Time: b.advance(), Tenants: []chain.TenantID{firstID},
		ExceedsBound: exceedsBound})
}

func (b *builder) addVerify() {
	b.addCall(history.Verify, history.Acknowledged).Verification = &adminapi.VerifyResult{Protected: true}
}

func (b *builder) addAcceptedLoss() {
	b.addDiskFault(true)
	b.addCall(history.AcceptLoss, history.Acknowledged).Tenant = chain.TenantID{}
}

func TestRules(t *testing.T) {
	all, first, second := []adminapi.Range{{ToTxid: 2}}, []adminapi.Range{{FromTxid: 1,
		ToTxid: 1}}, []adminapi.Range{{FromTxid: 2, ToTxid: 2}}
	tests := map[string]struct {
		extend   func(*builder)
		expected []string
	}{
		"an unanswered write takes effect": {func(b *builder) {
			b.addCall(history.Write, history.Unknown)
			b.addState(history.Read, 3, "2,3,4,")
		}, nil},
		"a refused write takes effect": {func(b *builder) {
			b.addCall(history.Write, history.Refused)
			b.addState(history.Read, 3, "2,3,4,")
		}, []string{"refused_effect"}},
		"a write is applied twice": {func(b *builder) {
			b.addState(history.Read, 3, "2,3,3,")
		}, []string{"unexplained_txid"}},
		"a commit has a time that was closed": {func(b *builder) {
			closedTime := b.now
			b.addStatus(history.Status, firstID, 2).Status.BackupTime = closedTime
			b.addState(history.Write, 3, "2,3,5,").State.CommitTime = closedTime.Add(-time.Second)
		}, []string{"timestamp_meaning"}},
		"a wrong clock labels a later commit with an answered time, which is not asked again": {func(b *builder) {
			b.addOvertakenAnswer()
		}, []string{"timestamp_meaning"}},
		"an answered time is uncertain after a later commit got it": {func(b *builder) {
			point := b.addOvertakenAnswer()
			b.addFailure(history.Resolve, point, failure.TimestampUncertain, "", nil)
			refusal := b.Calls[len(b.Calls)-1].Err
			refusal.FromTxid, refusal.ToTxid = new(chain.Txid(2)), new(chain.Txid(3))
		}, nil},
		"a node refuses an uncertain time without its last candidate": {func(b *builder) {
			b.addFailure(history.Resolve, b.addOvertakenAnswer(), failure.TimestampUncertain, "", nil)
			b.Calls[len(b.Calls)-1].Err.FromTxid = new(chain.Txid(2))
		}, []string{"timestamp_untrue"}},
		"an answered time selects a later commit that got it": {func(b *builder) {
			point := b.addOvertakenAnswer()
			b.addState(history.Resolve, 3, "2,3,5,").Point = point
		}, []string{"timestamp_meaning", "timestamp_untrue"}},
		"a read is stale": {func(b *builder) { b.addState(history.Read, 1, "2,") }, []string{"lost_write"}},
		"a txid is reused after an accepted loss": {func(b *builder) {
			b.addAcceptedLoss()
			b.addState(history.Write, 2, "2,5,")
		}, []string{"lost_write", "txid_meaning"}},
		"txids skip an accepted loss": {func(b *builder) {
			b.addAcceptedLoss()
			b.addState(history.Write, 1000, "2,5,")
		}, nil},
		"txids skip without an accepted loss": {func(b *builder) {
			b.addState(history.Write, 1000, "2,4,")
		}, []string{"unexplained_txid"}},
		"an accepted loss is not listed": {func(b *builder) {
			b.addAcceptedLoss()
			b.addVerify()
			b.addFailedTxid(failure.ObjectMissing, "", second, nil)
		}, []string{"unlisted_loss"}},
		"an unanswered restore takes effect": {func(b *builder) {
			b.addCall(history.Restore, history.Unknown).Point = chain.AtTxid(1)
			b.addState(history.Read, 3, "2,")
		}, nil},
		"a refused restore takes effect": {func(b *builder) {
			b.addFailure(history.Restore, chain.AtTxid(1), failure.TenantExists, "", nil)
			b.addState(history.Read, 3, "2,")
		}, []string{"refused_effect"}},
		"the position decreases": {func(b *builder) {
			b.addStatus(history.Status, firstID, 2)
			b.addStatus(history.Status, firstID, 2).Status.BackupTxid = 1
		}, []string{"position"}},
		"a name is reused after a deletion": {func(b *builder) {
			b.addCall(history.Delete, history.Acknowledged)
			b.addStatus(history.Create, secondID, 0)
		}, nil},
		"a live tenant's name is reused": {func(b *builder) {
			b.addStatus(history.Create, secondID, 0)
		}, []string{"split_name"}},
		"a deleted tenant answers": {func(b *builder) {
			b.addCall(history.Delete, history.Acknowledged)
			b.addState(history.Read, 2, "2,3,")
		}, []string{"deleted_tenant_served"}},
		"a live tenant is absent": {func(b *builder) {
			b.addFailure(history.Status, chain.Point{}, failure.TenantNotFound, "", nil)
		}, []string{"tenant_vanished"}},
		"a timestamp selects an earlier state": {func(b *builder) {
			b.addState(history.RestoreTime, 1, "2,").Point = chain.AtTime(chain.TimeOf(b.now))
		}, []string{"timestamp_untrue"}},
		"a timestamp is uncertain although every clock is right": {func(b *builder) {
			b.addUncertainTime(1, 2)
		}, []string{"false_uncertainty"}},
		"a timestamp is uncertain after the crash of one node": {func(b *builder) {
			b.Downtimes = []history.Downtime{{Machine: "a", Start: b.now}}
			b.addUncertainTime(1, 2)
		}, []string{"false_uncertainty"}},
		"a timestamp is uncertain after the crash of two nodes": {func(b *builder) {
			b.Downtimes = []history.Downtime{{Machine: "a", Start: b.now}, {Machine: "b", Start: b.now}}
			b.addUncertainTime(1, 2)
		}, nil},
		"a timestamp is uncertain although one of two crashes preceded its commits": {func(b *builder) {
			b.Downtimes = []history.Downtime{{Machine: "a", Start: b.now}, {Machine: "b", End: b.Calls[0].End}}
			b.addUncertainTime(1, 2)
		}, []string{"false_uncertainty"}},
		"a timestamp after the recovery from the crash of two nodes is uncertain": {func(b *builder) {
			b.Downtimes = []history.Downtime{{Machine: "a", Start: b.now}, {Machine: "b", Start: b.now}}
			b.addState(history.Write, 3, "2,3,4,")
			b.addUncertainTime(1, 3)
		}, []string{"false_uncertainty"}},
		"a timestamp is uncertain after a clock fault": {func(b *builder) {
			b.ClockFaults = []time.Time{b.now}
			b.addUncertainTime(1, 2)
		}, nil},
		"the candidates of a timestamp lack the right txid": {func(b *builder) {
			b.ClockFaults = []time.Time{b.now}
			b.addUncertainTime(0, 1)
		}, []string{"timestamp_untrue"}},
		"an intact object outside an accepted loss fails": {func(b *builder) {
			b.addDamage(packKey, history.DataObject)
			b.addAcceptedLoss()
			b.addFailedTxid(failure.ObjectMissing, segmentKey, first, second)
		}, []string{"intact_point_failed"}},
		"a retained txid expires": {func(b *builder) {
			b.addFailedTxid(failure.PointExpired, "", second, nil)
		}, []string{"early_expiry"}},
		"an interrupted fork expires after its retention": {func(b *builder) { b.addExpiredFork(retention) }, nil},
		"an interrupted fork expires early":               {func(b *builder) { b.addExpiredFork(0) }, []string{"early_expiry"}},
		"an unanswered fork that was seen live expires": {func(b *builder) {
			live := b.addStatus(history.Status, secondID, 0)
			live.Name, live.Status.Name = "copy", "copy"
			b.addExpiredFork(retention)
		}, []string{"early_expiry", "tenant_vanished"}},
		"an old txid expires": {func(b *builder) {
			b.now = b.now.Add(retention)
			b.addFailedTxid(failure.PointExpired, "", second, nil)
		}, nil},
		"an intact object fails": {func(b *builder) {
			b.addDamage(packKey, history.DataObject)
			b.addFailedTxid(failure.ObjectMissing, segmentKey, all, nil)
		}, []string{"intact_point_failed"}},
		"one record copy fails a restore": {func(b *builder) {
			b.addDamage("names/shop/index.0", history.OneRecordCopy)
			b.addFailedTxid(failure.ObjectMissing, "names/shop/index.0", all, nil)
		}, []string{"intact_point_failed"}},
		"undetected damage fails a restore": {func(b *builder) {
			b.addDamage(segmentKey, history.DataObject)
			b.addFailedTxid(failure.ObjectMissing, segmentKey, all, nil)
		}, nil},
		"a missing pack is not named": {func(b *builder) {
			b.addDamage(packKey, history.DataObject)
			b.addFailedTxid(failure.NotBackedUp, "", all, nil)
		}, []string{"damage_not_named"}},
		"a verified txid fails": {func(b *builder) {
			b.addDamage(segmentKey, history.DataObject)
			b.addVerify()
			b.addFailedTxid(failure.ObjectMissing, segmentKey, all, nil)
		}, []string{"listed_point_failed"}},
		"a lost segment is listed": {func(b *builder) {
			b.addDamage(segmentKey, history.DataObject)
			b.addVerify()
			b.addFailedTxid(failure.ObjectMissing, segmentKey, second, first)
		}, nil},
		"a pack is lost although every log is intact": {func(b *builder) {
			b.addDamage(packKey, history.DataObject)
			b.addVerify()
			b.addFailedTxid(failure.ObjectMissing, packKey, second, first)
		}, []string{"log_discarded"}},
		"a former owner returns with its log": {func(b *builder) {
			b.addDamage(packKey, history.DataObject)
			b.addVerify()
			b.addFailedTxid(failure.ObjectMissing, packKey, second, first)
			b.addState(history.RestorePublished, 1, "2,").Point = chain.AtTxid(1)
		}, nil},
		"an owner does not repair a pack from its log": {func(b *builder) {
			b.addDamage(packKey, history.DataObject)
			b.addVerify()
			b.addFailedTxid(failure.ObjectMissing, packKey, second, first)
			b.Calls[len(b.Calls)-1].Basis.Status.Owner = "node-1"
			b.addState(history.RestorePublished, 1, "2,").Point = chain.AtTxid(1)
		}, []string{"log_discarded"}},
		"an in-place restore ignores damage": {func(b *builder) {
			b.addDamage(segmentKey, history.DataObject)
			restored := b.addStatus(history.Restore, firstID, 3)
			restored.State, restored.UndoTxid = &history.State{Txid: 0}, 2
			b.addFailure(history.RestoreUndo, chain.AtTxid(2), failure.ObjectMissing, segmentKey, restored)
		}, []string{"undo_failed"}},
		"a loss has no cause": {func(b *builder) {
			b.addStatus(history.Status, firstID, 2).Status.Lost = first
		}, []string{"false_damage"}},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			b := newBuilder()
			test.extend(b)
			var kinds []string
			for _, violation := range New(b.History).FindViolations() {
				kinds = append(kinds, violation.Kind)
			}
			slices.Sort(kinds)
			assert.Equal(t, test.expected, slices.Compact(kinds))
		})
	}
}

func TestForkSharesDamageOnlyUntilItHasItsOwnSnapshot(t *testing.T) {
	for _, isShared := range []bool{false, true} {
		b := newBuilder()
		b.addFork(firstID, secondID).Status.Shared = isShared
		b.addDamage(segmentKey, history.DataObject)
		assert.Equal(t, isShared, New(b.History).MayHaveLostDatabase(secondID))
	}
}

// addFork adds a shared fork, whose name is its id.
func (b *builder) addFork(source, id chain.TenantID) *history.Call {
	fork := b.addStatus(history.Fork, id, 2)
	fork.Tenant, fork.Target, fork.Status.Name, fork.Status.Shared = source, id.String(), id.String(), true
	fork.Status.ForkedFrom = &adminapi.ForkOrigin{TenantID: source}
	return fork
}

func TestForkSharesDamageOnlyWithItsAncestors(t *testing.T) {
	leafID, siblingID := chain.TenantID{3}, chain.TenantID{4}
	for damagedID, expected := range map[chain.TenantID]bool{firstID: true, secondID: true, leafID: true, siblingID: false} {
		for _, damage := range []history.Damage{
			{Key: damagedID.KeyPrefix() + "segments/1"}, {Key: packKey, PackTenants: []chain.TenantID{damagedID}},
		} {
			b := newBuilder()
			b.addFork(firstID, secondID)
			b.addFork(firstID, siblingID)
			b.addFork(secondID, leafID)
			damage.Time, damage.Kind = b.advance(), history.DataObject
			b.Damages = append(b.Damages, damage)
			assert.Equal(t, expected, New(b.History).MayHaveLostDatabase(leafID), "%+v", damage)
		}
	}
}

func TestRepairedDamageDoesNotExcuseTheLossOfADeletedTenant(t *testing.T) {
	b := newBuilder()
	b.addCall(history.Delete, history.Acknowledged)
	b.addDamage(segmentKey, history.DataObject)
	assert.True(t, New(b.History).MayHaveLostDatabase(firstID))
	b.addVerify()
	assert.False(t, New(b.History).MayHaveLostDatabase(firstID))
}

func TestDatabaseIsLostOnlyWithDamageAndADiskFaultBetweenTwoVerifications(t *testing.T) {
	b := newBuilder()
	b.addDamage(segmentKey, history.DataObject)
	assert.False(t, New(b.History).MayHaveLostDatabase(firstID), "with intact disks")
	b.addVerify()
	b.addDiskFault(false)
	assert.False(t, New(b.History).MayHaveLostDatabase(firstID), "after the repair")
	b.addDamage(segmentKey, history.DataObject)
	assert.True(t, New(b.History).MayHaveLostDatabase(firstID))
	b.addVerify()
	assert.False(t, New(b.History).MayHaveLostDatabase(firstID), "after the second repair")
}
