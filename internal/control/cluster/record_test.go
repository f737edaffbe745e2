package cluster

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/register"
)

func FuzzDecodeRecord(f *testing.F) {
	f.Add([]byte(`{"version":1,"node":"n1","url":"http://127.0.0.1:1","stream_number":2}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if record, err := decodeRecord("n1", data); err == nil {
			require.Equal(t, "n1", record.Node)
		} else {
			require.Equal(t, !errors.Is(err, chain.ErrUnsupportedVersion), failure.CodeOf(err) == failure.ObjectCorrupt)
			require.Zero(t, record)
		}
	})
}

func TestRecordOfANewerVersionIsNotOverwritten(t *testing.T) {
	store, key := memstore.New(), getRecordKey("n1")
	created, err := register.Swap(t.Context(), store, key, register.Value{}, []byte(`{"version":2,"node":"n1"}`))
	require.NoError(t, err)

	_, err = writeRecord(t.Context(), store, Record{Address: peer.Address{Node: "n1"}})
	require.ErrorIs(t, err, chain.ErrUnsupportedVersion)
	stored, err := register.Read(t.Context(), store, key)
	require.NoError(t, err)
	require.Equal(t, created.Data, stored.Data)
}
