package pagestore

import (
	"bytes"
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
)

// runRacingReader has a name of its own so that isRacingReaderBlocked can find its goroutine.
//
//go:noinline
func runRacingReader(read func() chain.Txid, result chan<- chain.Txid) { result <- read() }

// isRacingReaderBlocked inspects the stacks, because testing/synctest cannot wait for a goroutine that is blocked on a mutex.
func isRacingReaderBlocked() bool {
	stacks := make([]byte, 1<<20)
	for stack := range bytes.SplitSeq(stacks[:runtime.Stack(stacks, true)], []byte("\n\n")) {
		status, _, _ := bytes.Cut(stack, []byte("\n"))
		if bytes.Contains(stack, []byte("runRacingReader(")) && bytes.Contains(status, []byte("sync.RWMutex.RLock")) {
			return true
		}
	}
	return false
}

func TestNoReaderMissesACommitThatIsInTheLog(t *testing.T) {
	for name, readTxid := range map[string]func(*Store) chain.Txid{
		"position": func(store *Store) chain.Txid { return store.Position().Txid },
		"view": func(store *Store) chain.Txid {
			view := store.BeginRead()
			defer view.Close()
			return view.Position().Txid
		},
		"checkpoint": func(store *Store) chain.Txid {
			assert.NoError(t, store.Checkpoint(t.Context()))
			return store.CheckpointedTxid()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, result, hasReaderWaited := newFixture(t), make(chan chain.Txid, 1), false
			// The writer stays inside Append until the reader has either finished or is waiting for it.
			f.log.onAppend = func(chain.Record) error {
				go runRacingReader(func() chain.Txid { return readTxid(f.store) }, result)
				for len(result) == 0 && !hasReaderWaited {
					runtime.Gosched()
					hasReaderWaited = isRacingReaderBlocked()
				}
				return nil
			}
			f.commitPages(8, 2, 3)
			require.True(t, hasReaderWaited)
			require.Equal(t, chain.Txid(1), <-result)
		})
	}
}
