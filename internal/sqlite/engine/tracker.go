package engine

import (
	"sync"
	"sync/atomic"

	"bilberry.dev/bilberry/internal/base/chain"
)

// commitTracker detects external transactions: those that reach the store
// without passing through SQLite, such as a pagestore.Replacement. They can change the
// schema and leave the schema cookie as it was, so SQLite cannot detect them.
type commitTracker struct {
	mutex    sync.Mutex    // held during each commit
	known    atomic.Uint64 // the highest txid committed or observed
	external atomic.Uint64 // no external transaction lies above this txid and at or below known
}

// trackCommit runs commit, which returns the store's resulting txid.
// With isExternal, it counts as an external transaction.
func (t *commitTracker) trackCommit(base chain.Txid, isExternal bool, commit func() (chain.Txid, error)) (chain.Txid, error) {
	t.findExternal(base)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	txid, err := commit()
	if err == nil {
		if isExternal {
			t.external.Store(uint64(txid))
		}
		t.known.Store(uint64(txid))
	}
	return txid, err
}

// findExternal returns an upper bound of the external transactions up to observed.
func (t *commitTracker) findExternal(observed chain.Txid) chain.Txid {
	if uint64(observed) > t.known.Load() {
		t.mutex.Lock()
		if uint64(observed) > t.known.Load() {
			t.external.Store(uint64(observed))
			t.known.Store(uint64(observed))
		}
		t.mutex.Unlock()
	}
	return chain.Txid(t.external.Load())
}
