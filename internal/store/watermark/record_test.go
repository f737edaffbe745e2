package watermark

import (
	"encoding/hex"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

var first, second = chain.TenantID{1}, chain.TenantID{2}

func TestStoredRecordOfFormat5Decodes(t *testing.T) {
	stored, err := hex.DecodeString("4242574d01e8070201000000000000000000000000000000000000000000000807000202000000000000000000" +
		"0000000000000000000000000009ac02d80400fd64a85415654f9d20af3ca6f509c01f")
	require.NoError(t, err)
	expected := Record{first: {Txid: 7, Checksum: 8, Time: 1000, PeriodRevision: 2}, second: {Txid: 300, Checksum: 9, Time: 400}}
	require.Equal(t, hex.EncodeToString(stored), hex.EncodeToString(expected.Encode()))
	decoded, err := Decode(stored)
	require.NoError(t, err)
	require.Equal(t, expected, decoded)
}

func TestMergeKeepsTheLaterWatermarkAndReplacesADamagedRecord(t *testing.T) {
	store := memstore.New()
	requireMerged := func(added, expected Record) {
		t.Helper()
		require.NoError(t, Merge(t.Context(), store, "agent", added))
		stored, err := Read(t.Context(), store, "agent")
		require.NoError(t, err)
		require.Equal(t, expected, stored)
	}
	early, late := manifest.Watermark{Txid: 1, Time: 10}, manifest.Watermark{Txid: 1, Time: 20}
	requireMerged(Record{first: late}, Record{first: late})
	requireMerged(Record{first: early, second: early}, Record{first: late, second: early})
	nextDay := manifest.Watermark{Txid: 1, Time: late.Time.Add(maxEntryAge + time.Second)}
	requireMerged(Record{second: nextDay}, Record{second: nextDay})
	_, err := store.Put(t.Context(), layout.Watermarks.FormatKey("agent"), []byte("torn"), objectstore.PutOptions{})
	require.NoError(t, err)
	requireMerged(Record{first: early}, Record{first: early})
}
