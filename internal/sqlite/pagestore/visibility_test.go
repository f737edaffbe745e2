package pagestore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
)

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
			f, result := newFixture(t), make(chan chain.Txid, 1)
			f.log.onAppend = func(chain.Record) error {
				go func() { result <- readTxid(f.store) }()
				time.Sleep(50 * time.Millisecond) // The writer is descheduled inside Append.
				return nil
			}
			f.commitPages(8, 2, 3)
			require.Equal(t, chain.Txid(1), <-result)
		})
	}
}
