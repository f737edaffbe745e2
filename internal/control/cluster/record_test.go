package cluster

import (
	"context"
	"errors"
	"iter"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/testsupport/peertest"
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
	created, err := register.Swap(t.Context(), store, key, register.Value{}, []byte(`{"version":7,"node":"n1"}`))
	require.NoError(t, err)

	_, err = writeRecord(t.Context(), store, Record{Address: peer.Address{Node: "n1"}}, func(Record) error { return nil })
	require.ErrorIs(t, err, chain.ErrUnsupportedVersion)
	stored, err := register.Read(t.Context(), store, key)
	require.NoError(t, err)
	require.Equal(t, created.Data, stored.Data)
}

func TestRewrittenRecordKeepsUnknownFields(t *testing.T) {
	store, key := memstore.New(), getRecordKey("n1")
	stored := `{"version":1,"node":"n1","url":"http://old","stream_number":4,"draining":true,"registration_id":"r","later":{"a":[18446744073709551615]}}`
	_, err := register.Swap(t.Context(), store, key, register.Value{}, []byte(stored))
	require.NoError(t, err)

	membership := NewMembership(store, nil, Record{Address: peer.Address{Node: "n1", URL: "http://new"}})
	_, err = membership.Register(t.Context(), func(record *Record) { record.ProcessID = "p" })
	require.NoError(t, err)
	value, err := register.Read(t.Context(), store, key)
	require.NoError(t, err)
	require.Equal(t,
		`{"later":{"a":[18446744073709551615]},"max_format":6,"node":"n1","process_id":"p","registration_id":"r","stream_number":4,"url":"http://new","version":1}`,
		string(value.Data))
}

func TestNodeWithADestroyedRecordReusesNoStreamNumber(t *testing.T) {
	for _, isListingStale := range []bool{false, true} {
		var store objectstore.Store = memstore.New()
		// Streams 1 and 2 have lost every object.
		_, err := stream.OpenEpoch(t.Context(), store, chain.StreamID{Node: "n1", Number: 3}, 1, nil)
		require.NoError(t, err)
		peertest.CorruptRegister(t, store, getRecordKey("n1"))
		if isListingStale {
			store = storeWithoutListing{store}
		}
		record, err := NewMembership(store, nil, Record{Address: peer.Address{Node: "n1"}}).Register(t.Context(), func(*Record) {})
		require.NoError(t, err)
		require.EqualValues(t, 3, record.StreamNumber)
	}
}

type storeWithoutListing struct{ objectstore.Store }

func (storeWithoutListing) List(context.Context, string, string) iter.Seq2[objectstore.ObjectInfo, error] {
	return func(func(objectstore.ObjectInfo, error) bool) {}
}
