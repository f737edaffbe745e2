package pagestore

import (
	"bytes"
	"context"
	"io/fs"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
)

func (f *fixture) flipBit(path string, offset int) {
	content := f.files.readFile(path)
	content[offset] ^= 1
	f.files.writeFile(path, content)
}

var operationsOnPageEight = map[string]func(*fixture) error{
	"read": func(f *fixture) error {
		_, err := readDatabase(f.store.BeginRead())
		return err
	},
	"overwrite":         func(f *fixture) error { return f.tryCommit(8, 8, 8) },
	"spilled overwrite": func(f *fixture) error { return f.tryCommit(1, 8, 8) },
	"truncate":          func(f *fixture) error { return f.tryCommit(1, 1, 4) },
	"verify":            func(f *fixture) error { return f.store.Verify(context.Background()) },
}

func TestDamagedPageReachesNeitherReaderNorLog(t *testing.T) {
	damages := map[string]func(*fixture){
		"page bit":       func(f *fixture) { f.flipBit(databasePath, 7*f.pageSize+100) },
		"hash bit":       func(f *fixture) { f.flipBit(hashesPath, int(computeHashesSize(7))) },
		"truncated file": func(f *fixture) { f.files.writeFile(databasePath, f.history[1][:7*f.pageSize]) },
		"older file":     func(f *fixture) { f.files.writeFile(databasePath, f.history[0]) },
	}
	for damageName, damage := range damages {
		for operationName, operation := range operationsOnPageEight {
			t.Run(damageName+"/"+operationName, func(t *testing.T) {
				f := newFixture(t, spillAfterFourPages)
				f.commitPages(8, 8, 8)
				f.runCheckpoint()
				damage(f)
				require.ErrorIs(t, operation(f), ErrDamaged)
				require.ErrorContains(t, <-f.damage, databasePath)
				require.Len(t, f.log.records, 1)
				require.EqualValues(t, 1, f.store.Position().Txid)
			})
		}
	}
}

func TestDamagedSpillFileFailsTheCommit(t *testing.T) {
	f := newFixture(t, spillAfterFourPages)
	transaction := f.beginWrite()
	require.NoError(t, transaction.writeRandomPages(1, 8))
	_, err := transaction.work.overlay.spill.data.WriteAt([]byte("damage"), 0)
	require.NoError(t, err)
	require.ErrorIs(t, transaction.ReadPage(context.Background(), 1, make([]byte, f.pageSize)), ErrDamaged)
	require.ErrorIs(t, transaction.commitAndRecord(), ErrDamaged)
	require.Empty(t, f.log.records)
}

func TestVerifyDetectsStalePageWithMatchingStaleHash(t *testing.T) {
	f := newFixture(t)
	staleHashes := f.files.readFile(hashesPath)
	f.commitPages(3, 3, 8)
	f.runCheckpoint()
	copy(staleHashes, f.files.readFile(hashesPath)[:headerSize])
	f.files.writeFile(hashesPath, staleHashes)
	f.files.writeFile(databasePath, f.history[0])

	require.ErrorIs(t, f.store.Verify(t.Context()), ErrDamaged)
	require.ErrorIs(t, <-f.damage, ErrDamaged)
	_, err := readDatabase(f.store.BeginRead())
	require.ErrorIs(t, err, ErrDamaged)
	_, err = f.store.BeginWrite(t.Context())
	require.ErrorIs(t, err, ErrDamaged)
}

func TestOpenRejectsInconsistentFiles(t *testing.T) {
	for name, damage := range map[string]func(*fixture){
		"header bit":       func(f *fixture) { f.flipBit(hashesPath, 9) },
		"empty hash file":  func(f *fixture) { f.files.writeFile(hashesPath, nil) },
		"short database":   func(f *fixture) { f.files.writeFile(databasePath, f.history[0][:f.pageSize]) },
		"missing database": func(f *fixture) { require.NoError(f.t, f.files.Remove(databasePath)) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.closeStore()
			damage(f)
			require.ErrorIs(t, f.openStore(), ErrDamaged)
			require.Zero(t, f.files.openCount)
		})
	}
}

// interruptCheckpoint closes the store while its header names the journal.
func (f *fixture) interruptCheckpoint() {
	f.disableAutomaticCheckpoints()
	f.files.setHook(func(operation, path string) error {
		if operation != "allocate" && path == databasePath {
			return errCrashed
		}
		return nil
	})
	require.ErrorIs(f.t, f.store.Checkpoint(context.Background()), errCrashed)
	f.closeStore()
	f.files.setHook(nil)
}

func TestDamagedJournalIsNeverAccepted(t *testing.T) {
	for name, damage := range map[string]func(*fixture){
		"magic number": func(f *fixture) { f.flipBit(journalPath, 0) },
		"page number":  func(f *fixture) { f.flipBit(journalPath, 8) },
		"page count":   func(f *fixture) { f.flipBit(journalPath, 9) },
		"page content": func(f *fixture) { f.flipBit(journalPath, 100) },
		"truncated":    func(f *fixture) { f.files.writeFile(journalPath, f.files.readFile(journalPath)[:5]) },
		"missing":      func(f *fixture) { require.NoError(f.t, f.files.Remove(journalPath)) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.commitPages(2, 4, 8)
			f.interruptCheckpoint()
			damage(f)
			require.ErrorIs(t, f.openStore(), ErrDamaged)
			require.ErrorIs(t, f.openStore(), ErrDamaged, "second attempt")
		})
	}
}

func TestDamagedSnapshotViewIsDiscardedOrFailsReads(t *testing.T) {
	for _, fileName := range listSnapshotFiles("view") {
		t.Run(fileName, func(t *testing.T) {
			f := newFixture(t)
			_, err := f.createSnapshotView("view")
			require.NoError(t, err)
			path := storePath + "/" + fileName
			staleContent := f.files.readFile(path)
			f.commitPages(2, 4, 8)
			f.runCheckpoint()
			f.files.writeFile(path, staleContent)
			f.restartStore()

			view, err := f.store.OpenSnapshotView("view")
			if !strings.HasSuffix(fileName, undoSuffix) {
				require.ErrorIs(t, err, fs.ErrNotExist)
				return
			}
			require.NoError(t, err)
			_, err = readDatabase(view)
			require.ErrorIs(t, err, ErrDamaged)
		})
	}
}

func TestReplayRejectsIncompleteOrWrongTransactions(t *testing.T) {
	source := newFixture(t)
	source.commitPages(7, 10, 10)
	for expectedMessage, modify := range map[string]func(*chain.Record){
		"expected txid 1":      func(record *chain.Record) { record.Txid = 2 },
		"got part 1":           func(record *chain.Record) { record.Part = 1 },
		"no final part":        func(record *chain.Record) { record.Final = false },
		"grows by 2 pages":     func(record *chain.Record) { record.Patches = record.Patches[:3] },
		"database checksum":    func(record *chain.Record) { record.Patches = record.Patches[1:] },
		"but the log has":      func(record *chain.Record) { record.Txid = 0 },
		"patch of page 9":      func(record *chain.Record) { slices.Reverse(record.Patches) },
		"malformed page patch": func(record *chain.Record) { record.Patches[0].Data = bytes.Repeat([]byte{0xff}, 9) },
	} {
		t.Run(expectedMessage, func(t *testing.T) {
			f := newFixture(t)
			record := source.log.records[0]
			record.Patches = slices.Clone(record.Patches)
			modify(&record)
			err := f.store.Replay(t.Context(), iterateRecords(record))
			require.ErrorIs(t, err, ErrDamaged)
			require.ErrorContains(t, err, expectedMessage)
			f.checkCurrentState()

			require.NoError(t, f.store.Replay(t.Context(), iterateRecords(source.log.records...)))
			require.Equal(t, source.store.Position(), f.store.Position())
			require.Empty(t, f.log.records)
		})
	}
}
