package backup

import (
	"bytes"
	"context"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/patch"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

const testPageSize = 512

// databaseState is an immutable database, and a View of it.
type databaseState struct {
	position chain.Position
	pages    [][]byte
}

func newDatabaseState(txid chain.Txid, pages [][]byte) databaseState {
	state := databaseState{position: chain.Position{Txid: txid, Time: chain.Now(), PageCount: uint32(len(pages))}, pages: pages}
	for index, page := range pages {
		state.position.Checksum = state.position.Checksum.Add(chain.HashPage(uint32(index+1), page))
	}
	return state
}

func (s databaseState) Position() chain.Position { return s.position }
func (s databaseState) PageSize() int            { return testPageSize }
func (s databaseState) Close() error             { return nil }

func (s databaseState) ReadPages(_ context.Context, firstPage uint32, buffer []byte) error {
	copy(buffer, bytes.Join(s.pages[firstPage-1:], nil))
	return nil
}

func fillRandomBytes(random *rand.Rand, buffer []byte) []byte {
	for index := range buffer {
		buffer[index] = byte(random.Uint32())
	}
	return buffer
}

// buildTransaction resizes the database to pageCount and changes a few bytes of one page.
func (s databaseState) buildTransaction(random *rand.Rand, pageCount int, isImage bool) (databaseState, []chain.PagePatch) {
	pages := slices.Clone(s.pages[:min(pageCount, len(s.pages))])
	var encoder patch.Encoder
	changed := random.IntN(len(pages))
	pages[changed] = slices.Clone(pages[changed])
	fillRandomBytes(random, pages[changed][random.IntN(testPageSize-24):][:24])
	patches := []chain.PagePatch{{Page: uint32(changed + 1), Data: encoder.Encode(nil, s.pages[changed], pages[changed])}}
	if isImage {
		patches[0].Data = encoder.Encode(nil, nil, pages[changed])
	}
	for len(pages) < pageCount {
		pages = append(pages, fillRandomBytes(random, make([]byte, testPageSize)))
		patches = append(patches, chain.PagePatch{Page: uint32(len(pages)), Data: encoder.Encode(nil, nil, pages[len(pages)-1])})
	}
	next := newDatabaseState(s.position.Txid+1, pages)
	for index, change := range patches {
		previousHash := s.sumHashes(change.Page, change.Page)
		if patches[index].HashDelta = next.sumHashes(change.Page, change.Page) - previousHash; patch.IgnoresPrevious(change.Data) {
			patches[index].PreviousHash = previousHash
		}
	}
	return next, patches
}

// sumHashes returns the sum of the 64-bit hashes of those of firstPage to lastPage that exist.
func (s databaseState) sumHashes(firstPage, lastPage uint32) (sum uint64) {
	for page := firstPage; page <= min(lastPage, s.position.PageCount); page++ {
		sum += chain.HashPage(page, s.pages[page-1]).Lo
	}
	return sum
}

// database is a model Source that remembers every state. It survives node restarts.
type database struct {
	id        chain.TenantID
	name      string
	directory string
	store     objectstore.Store
	// tenant is the database's backup in the running incarnation.
	tenant *Tenant

	isNameBound, isOwnershipLost, isExpired atomic.Bool
	notificationCount                       atomic.Int64

	mutex        sync.Mutex
	states       []databaseState
	records      map[chain.Txid][]chain.Record
	views        map[string]databaseState
	releasedTxid chain.Txid
	isDamaged    bool
	// viewErr models local files that are gone and cannot be rebuilt.
	viewErr error
}

func (d *database) getStates() []databaseState {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.states
}

func (d *database) getHead() databaseState {
	states := d.getStates()
	return states[len(states)-1]
}

func (d *database) getState(txid chain.Txid) databaseState {
	states := d.getStates()
	return states[txid-states[0].position.Txid]
}

// eraseLocalState models a change of owner or disk: the log and the views are gone.
func (d *database) eraseLocalState() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	clear(d.records)
	clear(d.views)
}

func (d *database) swapDamaged(isDamaged bool) (wasDamaged bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	wasDamaged, d.isDamaged = d.isDamaged, isDamaged
	return wasDamaged
}

func (d *database) getReleasedTxid() chain.Txid {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.releasedTxid
}

func (d *database) countViews() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.views)
}

func (d *database) CreateSnapshotView(_ context.Context, generationID string) (View, error) {
	view := d.getHead()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.viewErr != nil {
		return nil, d.viewErr
	}
	if d.isDamaged {
		view.pages = append([][]byte{make([]byte, testPageSize)}, view.pages[1:]...)
	}
	d.views[generationID] = view
	return view, nil
}

func (d *database) OpenSnapshotView(_ context.Context, generationID string) (View, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if view, ok := d.views[generationID]; ok {
		return view, nil
	}
	return nil, fs.ErrNotExist
}

func (d *database) RemoveSnapshotView(generationID string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.views, generationID)
	return nil
}

func (d *database) ReadRecords(after, through chain.Txid) (chain.Records, bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var records []chain.Record
	for txid := after + 1; txid <= through; txid++ {
		if d.records[txid] == nil {
			return nil, false
		}
		records = append(records, d.records[txid]...)
	}
	return parallel.FromSlice(records), true
}

func (d *database) FindLastTxid(maxTxid chain.Txid) (last chain.Txid) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for txid := range d.records {
		if txid <= maxTxid {
			last = max(last, txid)
		}
	}
	return last
}

func (d *database) ReleaseLog(through chain.Txid) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for ; d.releasedTxid < through; d.releasedTxid++ {
		delete(d.records, d.releasedTxid+1)
	}
}

func (d *database) VerifyLocal(context.Context) error {
	d.swapDamaged(false)
	return nil
}

func (d *database) CheckName(ctx context.Context, bound chain.TenantID) (isRepaired bool, err error) {
	if bound != (chain.TenantID{}) || !d.isNameBound.Load() {
		return false, nil
	}
	binding := manifest.EncodeBinding(manifest.Binding{Name: d.name, Tenant: d.id})
	_, err = register.Recreate(ctx, d.store, catalog.NameKey(d.name), register.Value{}, binding)
	return err == nil, err
}

func (d *database) Directory() string  { return d.directory }
func (d *database) OnManifestChanged() {}
func (d *database) OnOwnershipLost()   { d.isOwnershipLost.Store(true) }
func (d *database) OnExpired()         { d.isExpired.Store(true) }
