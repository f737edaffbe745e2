package nodelog

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
)

const (
	// Offsets within a frame.
	sizeField    = 2
	payloadField = 20

	fileHeaderSize = 24
	// largeRecordSize makes two records exceed the tail that stays in memory.
	largeRecordSize = 100_000
)

// flipByte damages the frame at offset of the first file of log.
func flipByte(t *testing.T, log *Log, offset uint64, field int) {
	t.Helper()
	path := filepath.Join(log.directory, "000000000000.log")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[fileHeaderSize+int(offset)+field] ^= 0x55
	require.NoError(t, os.WriteFile(path, content, 0o600))
}

// listReadableTxids returns those of candidates whose records log returns intact.
func listReadableTxids(t *testing.T, log *TenantLog, candidates ...chain.Txid) (txids []chain.Txid) {
	t.Helper()
	for _, txid := range candidates {
		records, isReadable := log.ReadRecords(txid-1, txid)
		if !isReadable {
			continue
		}
		for record, err := range records {
			if isReadable = err == nil; isReadable {
				data := record.Patches[0].Data
				require.Equal(t, bytes.Repeat([]byte{byte(txid) + byte(record.Part)}, len(data)), data)
			}
		}
		if isReadable {
			txids = append(txids, txid)
		}
	}
	return txids
}

// relocateAll leaves only a relocated copy of the retained records.
func relocateAll(t *testing.T, log *Log) {
	t.Helper()
	filler := newTenantModel(t, log)
	filler.log.Release(filler.commit(t, 40, 250_000).Txid)
	shipAll(t, log)
	require.NoError(t, log.Reclaim(t.Context(), 0))
	require.NoFileExists(t, filepath.Join(log.directory, "000000000000.log"))
}

func TestDamagedFrameCostsOnlyItsTransactionWhileTheLogIsOpen(t *testing.T) {
	root := t.TempDir()
	log := openEpoch(t, root, 1)
	tenant := newTenantModel(t, log)
	for range 5 {
		tenant.commit(t, 2, largeRecordSize/2)
	}
	shipAll(t, log)
	flipByte(t, log, tenant.log.extents[5].offset, payloadField)

	last, ok := readLastPosition(t, tenant.log, 3)
	require.True(t, ok)
	require.Equal(t, tenant.positions[2], last)
	expected := []chain.Txid{1, 2, 4, 5}
	require.Equal(t, expected, listReadableTxids(t, tenant.log, 3, 1, 2, 4, 5))
	relocateAll(t, log)
	require.Equal(t, expected, listReadableTxids(t, tenant.log, 1, 2, 3, 4, 5))
	closeEpoch(t, log)
	require.Equal(t, expected, listReadableTxids(t, openEpoch(t, root, 2).OpenTenant(tenant.id), 1, 2, 3, 4, 5))
}

func TestDamagedFrameCostsOnlyItsTransactionAfterARestart(t *testing.T) {
	for _, field := range []int{sizeField, payloadField} {
		for extentIndex := range 6 {
			root := t.TempDir()
			first := openEpoch(t, root, 1)
			damaged, other := newTenantModel(t, first), newTenantModel(t, first)
			for range 3 {
				damaged.commit(t, 2, 100)
				other.commit(t, 1, 100)
			}
			offset := damaged.log.extents[extentIndex].offset
			closeEpoch(t, first)
			second := openEpoch(t, root, 2)
			damaged.attach(t, second, 3)
			damaged.commit(t, 1, 100)
			closeEpoch(t, second)
			flipByte(t, first, offset, field)

			log := openEpoch(t, root, 3)
			expected := [][]chain.Txid{{2, 3, 4}, {1, 3, 4}, {1, 2, 4}}[extentIndex/2]
			require.Equal(t, expected, listReadableTxids(t, log.OpenTenant(damaged.id), 1, 2, 3, 4), "extent %d", extentIndex)
			other.attach(t, log, 3)
			other.requireRecords(t, 0)
		}
	}
}

func TestRecordsBeforeAGapSurviveRestartsAndRelocation(t *testing.T) {
	const base = chain.Txid(1e12)
	root := t.TempDir()
	log := openEpoch(t, root, 1)
	tenant := newTenantModel(t, log)
	for range 3 {
		tenant.commit(t, 1, 100)
	}
	closeEpoch(t, log)
	log = openEpoch(t, root, 2)
	continued := log.OpenTenant(tenant.id)
	require.NoError(t, continued.TruncateAt(tenant.positions[2])) // Txid 3 is in the gap.
	require.NoError(t, continued.Attach(t.Context(), 2, chain.Position{Txid: base}, 0))
	record := buildRecord(base+1, 0, 100)
	record.Final = true
	_, err := continued.Append(record)
	require.NoError(t, err)

	for epoch := 3; epoch <= 4; epoch++ {
		closeEpoch(t, log)
		log = openEpoch(t, root, epoch)
		continued = log.OpenTenant(tenant.id)
		require.Equal(t, []chain.Txid{1, 2, base + 1}, listReadableTxids(t, continued, 1, 2, 3, base+1), "epoch %d", epoch)
		require.NoError(t, continued.Attach(t.Context(), 2, continued.Head(), 0))
		relocateAll(t, log)
	}
}

func TestVoidRecordIsNotKeptIfTheLogThatReplacesItIsLost(t *testing.T) {
	root := t.TempDir()
	log := openEpoch(t, root, 1)
	tenant := newTenantModel(t, log)
	tenant.commit(t, 1, 10)
	tenant.commit(t, 1, 10) // The seal excludes it.
	closeEpoch(t, log)
	lost := openEpoch(t, root, 2)
	tenant.attach(t, lost, 1)
	tenant.commit(t, 1, 10)
	closeEpoch(t, lost)
	log = openEpoch(t, root, 3)
	tenant.attach(t, log, 2)
	tenant.commit(t, 1, 10)
	closeEpoch(t, log)
	require.NoError(t, os.RemoveAll(lost.directory))

	require.Equal(t, []chain.Txid{3}, listReadableTxids(t, openEpoch(t, root, 4).OpenTenant(tenant.id), 2, 3))
}

// confirmRecords truncates the log at its last record on the chain, and checks that every earlier one is on it too.
func (m *tenantModel) confirmRecords(t *testing.T, seed uint64) {
	t.Helper()
	confirmed := m.positions[len(m.positions)-1]
	for _, position := range slices.Backward(m.positions[1:]) {
		if found, _ := readLastPosition(t, m.log, position.Txid); found == position {
			confirmed = position
			break
		}
	}
	require.NoError(t, m.log.TruncateAt(confirmed))
	for _, position := range m.positions {
		if found, ok := readLastPosition(t, m.log, position.Txid); ok {
			require.Equal(t, m.positions[found.Txid], found, "seed %d", seed)
		}
	}
}

func TestRandomDamageNeverRevivesAVoidRecord(t *testing.T) {
	for seed := range uint64(40) {
		random, root := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
		tenant := &tenantModel{id: chain.NewTenantID(), positions: []chain.Position{{}}}
		var logs []*Log
		for epoch := range 6 {
			log := openEpoch(t, root, epoch)
			tenant.log = log.OpenTenant(tenant.id)
			tenant.confirmRecords(t, seed)
			require.NoError(t, tenant.log.Attach(t.Context(), 1, tenant.positions[len(tenant.positions)-1], 0))
			commitCount := random.IntN(4)
			for range commitCount {
				tenant.commit(t, 1+random.IntN(2), 10)
			}
			closeEpoch(t, log)
			// The seal excludes some commits, and another node may use their txids.
			tenant.positions = tenant.positions[:len(tenant.positions)-random.IntN(commitCount+1)]
			for range random.IntN(3) {
				tenant.positions = append(tenant.positions, chain.Position{Txid: chain.Txid(len(tenant.positions)), Time: chain.Now()})
			}
			logs = append(logs, log)
			if damaged := logs[random.IntN(len(logs))]; random.IntN(2) == 0 {
				flipByte(t, damaged, random.Uint64N(damaged.End()), 0)
			}
		}
	}
}

func TestDamagedFirstEntryOfAnEpochKeepsTheRecordsOfEarlierEpochs(t *testing.T) {
	for _, field := range []int{sizeField, payloadField} {
		root := t.TempDir()
		first := openEpoch(t, root, 1)
		tenant := newTenantModel(t, first)
		for range 3 {
			tenant.commit(t, 1, 100)
		}
		closeEpoch(t, first)
		second := openEpoch(t, root, 2)
		tenant.attach(t, second, 2) // The seal excludes txid 3.
		committed := tenant.commit(t, 1, 100)
		closeEpoch(t, second)
		flipByte(t, second, 0, field)

		log := openEpoch(t, root, 3).OpenTenant(tenant.id)
		require.Equal(t, []chain.Txid{1, 2, 3}, listReadableTxids(t, log, 1, 2, 3))
		last, _ := readLastPosition(t, log, 3)
		require.Equal(t, committed, last)
	}
}

func readLastPosition(t *testing.T, log *TenantLog, maxTxid chain.Txid) (chain.Position, bool) {
	t.Helper()
	position, ok, err := log.ReadLastPosition(maxTxid)
	require.NoError(t, err)
	return position, ok
}
