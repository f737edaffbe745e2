package nodelog

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/log/logfile"
)

// localLeader is a Leader without replicas that syncs when a caller waits.
type localLeader struct {
	*logfile.Log
	durable uint64
}

func (l *localLeader) File() *logfile.Log             { return l.Log }
func (l *localLeader) DurableOffset() uint64          { return l.durable }
func (l *localLeader) CopyOffsets() map[string]uint64 { return nil }
func (l *localLeader) AreReplicasFull() bool          { return false }
func (l *localLeader) RetainReplicas(uint64)          {}
func (l *localLeader) ReleaseReplicas(uint64)         {}

func (l *localLeader) AppendCommit(payload []byte, _ chain.Time) (offset, end uint64, err error) {
	return l.Append(payload)
}

func (l *localLeader) WaitDurable(context.Context, uint64) (err error) {
	l.durable, err = l.Sync()
	return err
}

func openEpoch(t *testing.T, root string, epoch int) *Log {
	t.Helper()
	directory := filepath.Join(root, "log", fmt.Sprintf("%010d", epoch))
	file, err := logfile.Open(vfs.OS, directory, 0)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	log, err := Open(vfs.OS, directory, &localLeader{Log: file}, 0, nil)
	require.NoError(t, err)
	return log
}

func shipAll(t *testing.T, log *Log) {
	t.Helper()
	require.NoError(t, log.WaitDurable(t.Context(), log.End()))
	log.ReleaseReplicas(log.End())
}

func closeEpoch(t *testing.T, log *Log) {
	t.Helper()
	shipAll(t, log)
	require.NoError(t, log.File().Close())
}

// tenantModel holds the position of each txid of a tenant's chain.
type tenantModel struct {
	id        chain.TenantID
	log       *TenantLog
	positions []chain.Position
}

func newTenantModel(t *testing.T, log *Log) *tenantModel {
	t.Helper()
	model := &tenantModel{id: chain.NewTenantID(), positions: []chain.Position{{}}}
	model.attach(t, log, 0)
	return model
}

func (m *tenantModel) attach(t *testing.T, log *Log, head chain.Txid) {
	t.Helper()
	m.log, m.positions = log.OpenTenant(m.id), m.positions[:head+1]
	require.NoError(t, m.log.TruncateAt(m.positions[head]))
	require.NoError(t, m.log.Attach(t.Context(), 1, m.positions[head], 0))
}

func buildRecord(txid chain.Txid, part, size int) chain.Record {
	data := bytes.Repeat([]byte{byte(txid) + byte(part)}, size)
	return chain.Record{Position: chain.Position{Txid: txid}, Part: uint32(part), Patches: []chain.PagePatch{{Page: 1, Data: data}}}
}

func (m *tenantModel) commit(t *testing.T, partCount, size int) chain.Position {
	t.Helper()
	position := chain.Position{Txid: chain.Txid(len(m.positions))}
	for part := range partCount {
		record := buildRecord(position.Txid, part, size)
		record.Final = part == partCount-1
		var err error
		position.Time, err = m.log.Append(record)
		require.NoError(t, err)
	}
	m.positions = append(m.positions, position)
	return position
}

func (m *tenantModel) requireRecords(t *testing.T, after chain.Txid) {
	t.Helper()
	records, ok := m.log.ReadRecords(after, chain.Txid(len(m.positions)-1))
	require.True(t, ok)
	var positions []chain.Position
	for record, err := range records {
		require.NoError(t, err)
		require.Equal(t, byte(record.Txid)+byte(record.Part), record.Patches[0].Data[0])
		if record.Final {
			positions = append(positions, record.Position)
		}
	}
	require.Equal(t, m.positions[after+1:], positions)
}

func TestCommitTimesExceedClosedTimes(t *testing.T) {
	log := openEpoch(t, t.TempDir(), 1)
	tenant := newTenantModel(t, log)
	future := chain.Now() + 1e15
	log.closedTime = future // The clock has stepped back since.
	closed, _ := log.CloseTime()
	require.Equal(t, future, closed)
	first := tenant.commit(t, 1, 10)
	require.Greater(t, first.Time, closed)

	frozen, err := tenant.log.Detach(1, first)
	require.NoError(t, err)
	require.GreaterOrEqual(t, frozen, first.Time)
	_, err = tenant.log.Append(buildRecord(2, 0, 10))
	require.ErrorContains(t, err, "attached is false")
	require.NoError(t, tenant.log.Attach(t.Context(), 3, first, 2*future))
	require.Greater(t, tenant.commit(t, 1, 10).Time, 2*future)
}

func TestDurableTxidTrailsUnsyncedCommits(t *testing.T) {
	tenant := newTenantModel(t, openEpoch(t, t.TempDir(), 1))
	tenant.commit(t, 2, 10)
	require.Zero(t, tenant.log.DurableTxid())
	require.NoError(t, tenant.log.WaitDurable(t.Context(), 1))
	require.Equal(t, chain.Txid(1), tenant.log.DurableTxid())
}

func TestRecordsBeyondTheSealAndAbortedPartsStayVoid(t *testing.T) {
	root := t.TempDir()
	log := openEpoch(t, root, 1)
	tenant := newTenantModel(t, log)
	for range 10 {
		_, err := tenant.log.Append(buildRecord(chain.Txid(len(tenant.positions)), 0, 99))
		require.NoError(t, err)
		tenant.commit(t, 2, 10)
	}
	for epoch, head := range []chain.Txid{7, 7, 8} {
		closeEpoch(t, log)
		log = openEpoch(t, root, epoch+2)
		tenant.attach(t, log, head)
		_, ok := tenant.log.ReadRecords(0, head+1)
		require.False(t, ok)
		tenant.commit(t, 3, 10)
		tenant.requireRecords(t, 0)
	}
}

func TestRecordsOfAnotherHistoryAreDropped(t *testing.T) {
	root := t.TempDir()
	log := openEpoch(t, root, 1)
	tenant := newTenantModel(t, log)
	tenant.commit(t, 1, 10)
	tenant.commit(t, 1, 10)
	closeEpoch(t, log)
	tenant.positions[2].Time++
	tenant.attach(t, openEpoch(t, root, 2), 2)
	require.Zero(t, tenant.log.Size())
}

func measureDirectory(t *testing.T, root string) (size int64) {
	t.Helper()
	require.NoError(t, filepath.Walk(root, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			size += info.Size()
		}
		return err
	}))
	return size
}

func TestLaggingTenantDoesNotHoldTheSpaceOfOthers(t *testing.T) {
	root := t.TempDir()
	log := openEpoch(t, root, 1)
	lagging, busy := newTenantModel(t, log), newTenantModel(t, log)
	for round := range 100 {
		lagging.commit(t, 2, 100)
		busy.log.Release(busy.commit(t, 10, 250_000).Txid - 1)
		shipAll(t, log)
		require.NoError(t, log.Reclaim(t.Context(), 16<<20))
		lagging.requireRecords(t, 0)
		if round%30 == 29 {
			closeEpoch(t, log)
			log = openEpoch(t, root, round)
			lagging.attach(t, log, chain.Txid(round+1))
			busy.attach(t, log, chain.Txid(round+1))
		}
	}
	closeEpoch(t, log)
	busy.requireRecords(t, 99)
	require.Less(t, measureDirectory(t, root), int64(50<<20), "250 MB were logged")
}

func FuzzDecodeEntry(f *testing.F) {
	f.Add(AppendEntry(nil, &Entry{Kind: KindRecord, Record: buildRecord(3, 1, 5)}))
	f.Add(AppendEntry(nil, &Entry{Kind: KindRecord, Record: buildHashedRecord(2)}))
	f.Add(AppendEntry(nil, &Entry{Kind: KindDetach, OwnershipEpoch: 2, ClosedTime: 9}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		var entry, decodedAgain Entry
		if DecodeEntry(payload, &entry) == nil {
			require.NoError(t, DecodeEntry(AppendEntry(nil, &entry), &decodedAgain))
			require.Equal(t, entry, decodedAgain)
		}
	})
}

func TestDetachIncludesACommitThatRacedWithIt(t *testing.T) {
	log := openEpoch(t, t.TempDir(), 1)
	tenant := newTenantModel(t, log)
	staleHead := tenant.log.Head()
	head := tenant.commit(t, 1, 10)
	_, err := tenant.log.Detach(1, staleHead)
	require.NoError(t, err)
	var last Entry
	for last, err = range log.ReadEntries(0, log.End()) {
		require.NoError(t, err)
	}
	require.Equal(t, head, last.Head)
}

func TestTenantThatCannotBeLoadedDoesNotHoldTheSpaceOfOthers(t *testing.T) {
	root := t.TempDir()
	log := openEpoch(t, root, 1)
	unloaded := newTenantModel(t, log)
	for range 3 {
		unloaded.commit(t, 2, 100)
	}
	closeEpoch(t, log)
	log = openEpoch(t, root, 2)
	busy := newTenantModel(t, log)
	writeAndReclaim := func(roundCount int, maxWastedBytes int64) {
		for range roundCount {
			busy.log.Release(busy.commit(t, 10, 250_000).Txid)
			shipAll(t, log)
			require.NoError(t, log.Reclaim(t.Context(), maxWastedBytes))
		}
	}
	writeAndReclaim(60, 16<<20)
	require.Less(t, log.File().Size(), int64(100<<20), "150 MB were logged")

	// Txid 3 turns out to be void. Its relocated copy must not outlive the entries that say so.
	unloaded.attach(t, log, 2)
	unloaded.requireRecords(t, 0)
	attachOffset := log.End()
	writeAndReclaim(30, 1<<30)
	require.Less(t, log.File().Start(), attachOffset)
	unloaded.commit(t, 1, 100)
	writeAndReclaim(1, 16<<20)
	require.Greater(t, log.File().Start(), attachOffset)
	closeEpoch(t, log)
	unloaded.attach(t, openEpoch(t, root, 3), 3)
	unloaded.requireRecords(t, 0)
}

func TestDamageHidesNoAttachEntry(t *testing.T) {
	root := t.TempDir()
	log := openEpoch(t, root, 1)
	tenant := newTenantModel(t, log)
	tenant.commit(t, 1, 10)
	tenant.commit(t, 1, 10) // The seal excludes it.
	closeEpoch(t, log)
	log = openEpoch(t, root, 2)
	tenant.attach(t, log, 1)
	tenant.commit(t, 1, 10)
	closeEpoch(t, log)
	// The next log starts with a record, as one does that was relocated.
	log = openEpoch(t, root, 3)
	record := buildRecord(3, 0, 10)
	record.Final = true
	_, _, err := log.Append(AppendEntry(nil, &Entry{Kind: KindRecord, Tenant: tenant.id, Record: record}))
	require.NoError(t, err)
	closeEpoch(t, log)
	require.NoError(t, os.Truncate(filepath.Join(root, "log", "0000000002", "000000000000.log"), 30))

	scanned := openEpoch(t, root, 4).OpenTenant(tenant.id)
	_, ok := scanned.ReadRecords(1, 3)
	require.False(t, ok)
	_, ok = scanned.ReadRecords(2, 3)
	require.True(t, ok)
}
