package pagestore

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"slices"
	"sync"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/patch"
)

const (
	storePath    = "/store"
	sourcePath   = "/source.sqlite"
	databasePath = storePath + "/" + DatabaseFileName
	hashesPath   = databasePath + hashSuffix
	journalPath  = storePath + "/" + journalFileName
)

var isLongRun = os.Getenv("BILBERRY_PAGESTORE_LONG") != ""

// memoryLog is a Log whose transactions become durable only when they are waited for.
type memoryLog struct {
	mutex       sync.Mutex
	records     []chain.Record // whole transactions
	parts       []chain.Record
	durableTxid chain.Txid

	onAppend func(chain.Record) error
	onWait   func(context.Context) error
}

func (l *memoryLog) Append(record chain.Record) (chain.Time, error) {
	if l.onAppend != nil {
		if err := l.onAppend(record); err != nil {
			return 0, err
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	record.Patches = slices.Clone(record.Patches)
	for index := range record.Patches {
		record.Patches[index].Data = bytes.Clone(record.Patches[index].Data)
	}
	if record.Final {
		record.Time = chain.Time(record.Txid) * 10
	}
	if l.parts = append(l.parts[:record.Part], record); record.Final {
		l.records = append(l.records, l.parts...)
	}
	return record.Time, nil
}

func (l *memoryLog) WaitDurable(ctx context.Context, txid chain.Txid) error {
	if l.onWait != nil {
		if err := l.onWait(ctx); err != nil {
			return err
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.durableTxid = max(l.durableTxid, txid)
	return nil
}

func iterateRecords(records ...chain.Record) chain.Records {
	return func(yield func(chain.Record, error) bool) {
		for _, record := range records {
			if !yield(record, nil) {
				return
			}
		}
	}
}

// fixture is a Store on a memoryFileSystem, with the expected file content at every txid.
type fixture struct {
	t        require.TestingT
	random   *rand.Rand
	files    *memoryFileSystem
	log      *memoryLog
	pageSize int
	limits   limits
	budget   *Budget
	damage   chan error
	store    *Store
	history  [][]byte

	initialPageCount int
	isSparse         bool
	base             *memoryBase
}

type testingT interface {
	require.TestingT
	Cleanup(func())
}

// newFixture installs and opens a database of 8 pages, after calling each configure function.
func newFixture(t testingT, configure ...func(*fixture)) *fixture {
	f := &fixture{
		t: t, random: rand.New(rand.NewPCG(1, 2)), files: newMemoryFileSystem(), log: &memoryLog{},
		pageSize: 1024, limits: defaultLimits, damage: make(chan error, 16), initialPageCount: 8,
	}
	for _, apply := range configure {
		apply(f)
	}
	f.installDatabase()
	require.NoError(t, f.openStore())
	t.Cleanup(f.closeStore)
	return f
}

func (f *fixture) installDatabase() {
	f.history = [][]byte{f.generateDatabase(f.initialPageCount)}
	if f.isSparse {
		f.base = newMemoryBase(f.history[0], f.pageSize)
		require.NoError(f.t, installSparse(f.getDirectory(), f.pageSize, f.base.position))
		return
	}
	f.files.writeFile(sourcePath, f.history[0])
	_, err := installDatabase(context.Background(), f.getDirectory(), sourcePath, chain.Position{})
	require.NoError(f.t, err)
}

func spillAfterFourPages(f *fixture) { f.limits.overlayBytes = 4 * f.pageSize }

func (f *fixture) getDirectory() directory { return directory{f.files, storePath} }

func (f *fixture) openStore() error {
	store, err := openStore(f.getDirectory(), Options{
		Log: f.log, Budget: f.budget, OnDamage: func(err error) { f.damage <- err },
		OpenBase: func(context.Context, chain.Position) (chain.PageSource, error) { return f.base, nil },
	}, f.limits)
	if err == nil {
		f.store = store
	}
	return err
}

func (f *fixture) closeStore() { require.NoError(f.t, f.store.Close()) }

// disableAutomaticCheckpoints makes the order of file operations deterministic.
func (f *fixture) disableAutomaticCheckpoints() {
	f.store.scheduler.isRunning, f.store.sparse.isSaveScheduled = true, true
}

// losePower discards unsynced file data and the transactions that are not durable.
func (f *fixture) losePower() {
	f.closeStore()
	f.files.simulatePowerLoss(f.random)
	f.log.records = slices.DeleteFunc(f.log.records, func(record chain.Record) bool { return record.Txid > f.log.durableTxid })
	f.history = f.history[:f.log.durableTxid+1]
}

// restartStore reopens the store and checks its state before and after replaying the log.
// It returns the checkpointed txid before the replay, which may start a background checkpoint.
func (f *fixture) restartStore() (openedTxid chain.Txid) {
	f.closeStore()
	checkpointedTxid := f.store.CheckpointedTxid()
	require.NoError(f.t, f.openStore())
	openedTxid = f.store.CheckpointedTxid()
	require.GreaterOrEqual(f.t, openedTxid, checkpointedTxid)
	f.checkCurrentState()
	require.NoError(f.t, f.log.WaitDurable(context.Background(), chain.Txid(len(f.history)-1)))
	require.NoError(f.t, f.store.Replay(context.Background(), iterateRecords(f.log.records...)))
	require.EqualValues(f.t, len(f.history)-1, f.store.Position().Txid)
	f.checkCurrentState()
	return openedTxid
}

func generateBytes(random *rand.Rand, size int) []byte {
	data := make([]byte, 0, size+8)
	for len(data) < size {
		data = binary.LittleEndian.AppendUint64(data, random.Uint64())
	}
	return data[:size]
}

func setPageSizeField(database []byte, pageSize int) []byte {
	binary.BigEndian.PutUint16(database[16:], uint16(pageSize|pageSize>>16))
	return database
}

func (f *fixture) generateDatabase(pageCount int) []byte {
	return setPageSizeField(generateBytes(f.random, pageCount*f.pageSize), f.pageSize)
}

func computeChecksum(database []byte, pageSize int) (sum chain.Checksum) {
	for index := range len(database) / pageSize {
		sum = sum.Add(chain.HashPage(uint32(index+1), database[index*pageSize:][:pageSize]))
	}
	return sum
}

func readDatabase(view *View) ([]byte, error) {
	database := make([]byte, int(view.Position().PageCount)*view.PageSize())
	return database, view.ReadPages(context.Background(), 1, database)
}

// checkView reads only the present pages of a sparse store, which would otherwise be hydrated at once.
func (f *fixture) checkView(view *View) {
	if !f.store.IsHydrated() {
		present, _ := f.store.listPresentPages(view.Position().PageCount)
		for run := range present.iterateRuns(f.pageSize) {
			require.NoError(f.t, f.checkPages(context.Background(), view, int(run.first), run.count))
		}
		require.Equal(f.t, computeChecksum(f.history[view.Position().Txid], f.pageSize), view.Position().Checksum)
		return
	}
	actual, err := readDatabase(view)
	require.NoError(f.t, err)
	position := view.Position()
	require.True(f.t, bytes.Equal(f.history[position.Txid], actual), "content at txid %d", position.Txid)
	require.Equal(f.t, computeChecksum(actual, f.pageSize), position.Checksum)
	require.EqualValues(f.t, position.Txid*10, position.Time)
}

func (f *fixture) checkCurrentState() {
	view := f.store.BeginRead()
	defer view.Close()
	f.checkView(view)
}

func (f *fixture) checkSnapshotView(name string, txid chain.Txid) {
	view, err := f.store.OpenSnapshotView(name)
	require.NoError(f.t, err)
	defer view.Close()
	require.Equal(f.t, txid, view.Position().Txid)
	f.checkView(view)
}

// checkLog rebuilds every txid from the log's patches alone and checks the invariants of chain.Record.
func (f *fixture) checkLog() {
	database := bytes.Clone(f.history[0])
	var lastPage uint32
	hashSum := computeChecksum(database, f.pageSize).Lo
	for _, record := range f.log.records {
		previousCount := uint32(len(f.history[record.Txid-1]) / f.pageSize)
		size := int(record.PageCount) * f.pageSize
		database = append(database, bytes.Repeat([]byte{0xee}, max(0, size-len(database)))...)[:size]
		volume := 0
		for _, pagePatch := range record.Patches {
			require.Less(f.t, volume, chain.RecordPatchLimit)
			require.Greater(f.t, pagePatch.Page, lastPage)
			require.LessOrEqual(f.t, pagePatch.Page, record.PageCount)
			page := database[int(pagePatch.Page-1)*f.pageSize:][:f.pageSize]
			previous := bytes.Clone(page)
			require.NoError(f.t, patch.Apply(page, previous, pagePatch.Data))
			require.False(f.t, bytes.Equal(previous, page), "unchanged page %d was logged", pagePatch.Page)
			var previousHash uint64
			if pagePatch.Page <= previousCount {
				previousHash = chain.HashPage(pagePatch.Page, previous).Lo
			}
			require.Equal(f.t, chain.HashPage(pagePatch.Page, page).Lo-previousHash, pagePatch.HashDelta)
			if patch.IgnoresPrevious(pagePatch.Data) {
				require.Equal(f.t, previousHash, pagePatch.PreviousHash)
			} else {
				require.LessOrEqual(f.t, pagePatch.Page, previousCount)
				require.Zero(f.t, pagePatch.PreviousHash)
			}
			hashSum += pagePatch.HashDelta
			lastPage, volume = pagePatch.Page, volume+len(pagePatch.Data)
		}
		require.True(f.t, record.HasHashes)
		if hashSum -= record.TruncatedHash; record.Final {
			require.Equal(f.t, record.Checksum.Lo, hashSum)
			require.True(f.t, bytes.Equal(f.history[record.Txid], database), "log at txid %d", record.Txid)
			require.Equal(f.t, computeChecksum(database, f.pageSize), record.Checksum)
			lastPage = 0
		}
	}
}

// modelTransaction applies each successful operation to a Transaction and to a byte slice.
type modelTransaction struct {
	*Transaction
	f        *fixture
	expected []byte
}

func (f *fixture) beginWrite() *modelTransaction {
	transaction, err := f.store.BeginWrite(context.Background())
	require.NoError(f.t, err)
	return &modelTransaction{Transaction: transaction, f: f, expected: bytes.Clone(f.history[len(f.history)-1])}
}

func (m *modelTransaction) writePage(page int, data []byte) error {
	if err := m.WritePage(uint32(page), data); err != nil {
		return err
	}
	m.expected = resizeWithZeros(m.expected, max(len(m.expected), page*len(data)))
	copy(m.expected[(page-1)*len(data):], data)
	return nil
}

func (m *modelTransaction) writeRandomPages(firstPage, lastPage int) error {
	for page := firstPage; page <= lastPage; page++ {
		if err := m.writePage(page, generateBytes(m.f.random, m.f.pageSize)); err != nil {
			return err
		}
	}
	return nil
}

func (m *modelTransaction) readPage(page int) []byte {
	actual := make([]byte, m.f.pageSize)
	require.NoError(m.f.t, m.ReadPage(context.Background(), uint32(page), actual))
	require.True(m.f.t, bytes.Equal(m.expected[(page-1)*len(actual):][:len(actual)], actual), "page %d", page)
	return actual
}

func (m *modelTransaction) truncatePages(pageCount int) {
	require.NoError(m.f.t, m.Truncate(uint32(pageCount)))
	m.expected = resizeWithZeros(m.expected, pageCount*m.f.pageSize)
}

func (m *modelTransaction) commitAndRecord() error {
	position, committed, err := m.Commit(context.Background())
	if err != nil {
		return err
	}
	require.Equal(m.f.t, !bytes.Equal(m.expected, m.f.history[len(m.f.history)-1]), committed)
	if committed {
		m.f.history = append(m.f.history, m.expected)
	}
	require.EqualValues(m.f.t, len(m.f.history)-1, position.Txid)
	return nil
}

// tryCommit writes random content to a range of pages and sets the size to pageCount.
func (f *fixture) tryCommit(firstPage, lastPage, pageCount int) error {
	transaction := f.beginWrite()
	defer transaction.Rollback()
	if err := transaction.writeRandomPages(firstPage, lastPage); err != nil {
		return err
	}
	transaction.truncatePages(pageCount)
	return transaction.commitAndRecord()
}

func (f *fixture) commitPages(firstPage, lastPage, pageCount int) {
	require.NoError(f.t, f.tryCommit(firstPage, lastPage, pageCount))
}

func (f *fixture) runCheckpoint() { require.NoError(f.t, f.store.Checkpoint(context.Background())) }

func (f *fixture) createSnapshotView(name string) (chain.Txid, error) {
	view, err := f.store.CreateSnapshotView(context.Background(), name)
	if err != nil {
		return 0, err
	}
	return view.Position().Txid, view.Close()
}
