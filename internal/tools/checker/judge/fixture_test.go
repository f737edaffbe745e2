package judge

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/tools/checker/history"
	"bilberry.dev/bilberry/internal/tools/checker/model"
)

const (
	packKey        = "dev/streams/node-1/1/packs/7"
	segmentKey     = "dev/tenants/shop-id/segments/1"
	manifestKey    = "dev/tenants/shop-id/manifest.0"
	archiveKey     = "dev/tenants/shop-id/manifest-archives/0-a.1"
	nameKey        = "dev/names/shop/index.0"
	streamIndexKey = "dev/streams/node-2/1/index.1"
)

// fixture builds the history of a correct service, one request after another, for tests to falsify.
type fixture struct {
	t      *testing.T
	header history.Header
	events []*history.Event
	// states is indexed by txid.
	states []*model.State
}

// newFixture returns a history in which the tenant shop has published txids 1 to 3.
func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, states: []*model.State{{}}}
	f.addEvent(history.KindCreate).Reply.Status = &history.Status{ID: "shop-id", Owner: "node-1", CreatedAt: getCommitTime(0)}
	for range 3 {
		f.addWrite()
	}
	f.addStatus(history.KindStatus, 3)
	return f
}

func getCommitTime(txid int64) time.Time { return time.Unix(1000+txid, 0) }

func (f *fixture) getLastTxid() int64 { return int64(len(f.states) - 1) }

func (f *fixture) addEvent(kind history.Kind) *history.Event {
	start := time.Duration(len(f.events)+1) * time.Second
	event := &history.Event{Kind: kind, Tenant: "shop", Start: start, End: start + time.Millisecond, Outcome: history.Acknowledged}
	f.events = append(f.events, event)
	return event
}

func (f *fixture) addView(kind history.Kind, txid int64) *history.Event {
	event := f.addEvent(kind)
	event.Reply.Txid, event.Reply.Ledger = txid, f.states[txid].GetLedger()
	return event
}

func (f *fixture) addWrite() *history.Event {
	row := history.LedgerRow{Txid: f.getLastTxid() + 1, OperationID: int64(100 + len(f.events))}
	f.states = append(f.states, f.states[row.Txid-1].AddWrite(row))
	event := f.addView(history.KindWrite, row.Txid)
	event.OperationID = row.OperationID
	return event
}

func (f *fixture) addReceipt(kind history.Kind, txid int64) *history.Event {
	event := f.addEvent(kind)
	event.Reply.Receipt = history.Receipt{Txid: txid, Timestamp: getCommitTime(txid), Checksum: fmt.Sprint("checksum-", txid)}
	if kind != history.KindExport {
		event.Point.Txid = &txid
	}
	return event
}

func (f *fixture) addFile(kind history.Kind, txid int64) *history.Event {
	state, event := f.states[txid], f.addReceipt(kind, txid)
	state.IsHashRequired = true
	require.NoError(f.t, model.Replay(f.states[0]))
	event.Reply.Ledger, event.Reply.File = state.GetLedger(), &history.File{ByteHash: state.ContentHash, ContentHash: state.ContentHash, NoteHash: state.Notes.ComputeHash()}
	return event
}

func (f *fixture) addTimestampAnswer(timestamp time.Time, txid int64) *history.Event {
	event := f.addReceipt(history.KindResolve, txid)
	event.Point = history.Point{Timestamp: &timestamp}
	return event
}

func (f *fixture) addStatus(kind history.Kind, backupTxid int64) *history.Status {
	status := &history.Status{Owner: "node-1", CommitTxid: f.getLastTxid(), BackupTxid: backupTxid, Restorable: history.Ranges{{ToTxid: backupTxid}}}
	f.addEvent(kind).Reply.Status = status
	return status
}

func (f *fixture) addRestoreInPlace(txid int64) *history.Event {
	event := f.addReceipt(history.KindRestoreInPlace, txid)
	event.Reply.UndoTxid = f.getLastTxid()
	f.states = append(f.states, f.states[txid])
	return event
}

func (f *fixture) addFork(txid int64) *history.Event {
	event := f.addReceipt(history.KindFork, txid)
	event.Name = "fork"
	return event
}

// addResetFork resets a fork of txid 1 to sourceTxid, after which it has the content of readTxid.
func (f *fixture) addResetFork(sourceTxid, readTxid int64) {
	f.addFork(1)
	reset, read := f.addEvent(history.KindReset), f.addView(history.KindRead, readTxid)
	reset.Tenant, reset.SourceTxid, reset.Reply.UndoTxid = "fork", sourceTxid, 1
	read.Tenant, read.Reply.Txid = "fork", 2
}

func (f *fixture) addGenerations(tenant string, generations ...history.Generation) {
	event := f.addEvent(history.KindGenerations)
	event.Tenant, event.Reply.Generations = tenant, generations
}

// addRepairListing lists the root generation g1 and one repair generation for each element of isSuperseded.
func (f *fixture) addRepairListing(isSuperseded ...bool) {
	generations := []history.Generation{rootGeneration}
	for index := range isSuperseded {
		generations = append(generations, history.Generation{
			ID: fmt.Sprint("g", index+2), Reason: reasonRepair, Superseded: isSuperseded[index],
			Parent: history.Parent{Tenant: "shop", Generation: generations[index].ID},
		})
	}
	f.addGenerations("shop", generations...)
}

// addReportedDamage deletes the object at key and adds a verification that reports it.
func (f *fixture) addReportedDamage(key string) {
	f.addClusterEvent(history.KindDamage).Key = key
	f.addCopyReport(key, history.CodeObjectMissing)
}

// addRepairedPack deletes a pack, and adds the verification and the status that show its repair by generation g2.
func (f *fixture) addRepairedPack() *history.Status {
	f.addEvent(history.KindMove) // The new owner's log lacks the pack's transactions.
	f.addReportedDamage(packKey)
	status := f.addStatus(history.KindSync, 3)
	status.Generation = "g2"
	return status
}

// addUnansweredMove adds a move to node whose outcome is unknown.
func (f *fixture) addUnansweredMove(node string) *history.Event {
	event := setFailure(f.addEvent(history.KindMove), history.Unknown, history.CodeTransport)
	event.Name = node
	return event
}

func (f *fixture) addClusterEvent(kind history.Kind) *history.Event {
	event := f.addEvent(kind)
	event.Tenant, event.Outcome = "", ""
	return event
}

// addFault adds a fault that lasts through the next event.
func (f *fixture) addFault(class history.FaultClass, name string) *history.Event {
	event := f.addClusterEvent(history.KindFault)
	event.FaultClass, event.Name, event.End = class, name, event.End+time.Second
	return event
}

func (f *fixture) addFullDiskExit(status string) {
	event := f.addClusterEvent(history.KindExit)
	event.Name, event.Error = status, &history.Error{Message: "no space left on device\n"}
}

func (f *fixture) addCopyReport(key, code string) {
	f.addEvent(history.KindVerify).Reply.Damaged = []history.Error{{Key: key, Code: code}}
}

func (f *fixture) addDamageFailure(key string) *history.Event {
	event := setFailure(f.addReceipt(history.KindRestore, 2), history.Refused, history.CodeObjectMissing)
	event.Error.Key, event.Error.Message = key, "tenant shop: generation g1: txids 1 to 2: "+key
	return event
}

// addFinalLoss starts the audit with a status that lists txid 2 as lost.
func (f *fixture) addFinalLoss() {
	f.addClusterEvent(history.KindAudit)
	status := f.addStatus(history.KindStatus, 3)
	status.Lost, status.Restorable = history.Ranges{{FromTxid: 2, ToTxid: 2}}, history.Ranges{{ToTxid: 1}, {FromTxid: 3, ToTxid: 3}}
}

func setFailure(event *history.Event, outcome history.Outcome, code string) *history.Event {
	event.Outcome, event.Error, event.Reply = outcome, &history.Error{Code: code}, history.Reply{}
	return event
}

func (f *fixture) buildReport() *Report {
	f.addClusterEvent(history.KindAudit)
	report, err := judgeEvents(f.header, f.events)
	require.NoError(f.t, err)
	return report
}
