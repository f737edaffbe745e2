package segment

import (
	"encoding/hex"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/block"
	"bilberry.dev/bilberry/internal/testsupport/historytest"
)

var (
	testTenant  = chain.TenantID{1}
	testEntries = []Entry{{Size: 100, FirstTxid: 7, LastTxid: 9, LastTime: 1000, MinPage: 1, MaxPage: 300}}
	testRecords = []chain.Record{
		{Position: chain.Position{Txid: 7, PageCount: 9}, Patches: []chain.PagePatch{{Page: 1, Data: []byte("ab")}, {Page: 4, Data: []byte("c")}}},
		{Position: chain.Position{Txid: 7, PageCount: 9, Time: 1000, Checksum: chain.Checksum{Hi: 1, Lo: 2}}, Part: 1, Final: true},
	}
)

func encodeInline(encoder *InlineEncoder, records []chain.Record) []byte {
	encoder.Reset(testTenant)
	for _, record := range records {
		encoder.Add(record)
	}
	return encoder.Finish(nil)
}

func readPayload(t testing.TB, data []byte) []byte {
	parsed, err := block.Parse(data)
	require.NoError(t, err)
	payload, err := parsed.AppendPayload(nil)
	require.NoError(t, err)
	return payload
}

func TestRecordsGoldenBytes(t *testing.T) {
	require.Equal(t, "02020e10000009020102030103000900e80700000000000000010000000000000002616263", hex.EncodeToString(readPayload(t, encodeInline(&InlineEncoder{}, testRecords))))
}

var hashedRecord = chain.Record{
	Position: chain.Position{Txid: 8, PageCount: 4, Time: 1001}, Final: true, HasHashes: true, TruncatedHash: 5,
	Patches: []chain.PagePatch{
		{Page: 1, Data: []byte{1}, HashDelta: 0xa1}, {Page: 2, Data: []byte{2}, HashDelta: 0xa2, PreviousHash: 6},
	},
}

func TestHashesAreStoredOnlyInVersion2Blocks(t *testing.T) {
	require.EqualValues(t, 1, encodeInline(&InlineEncoder{}, testRecords)[len(block.Magic)])
	records := append(slices.Clone(testRecords), hashedRecord)
	data := encodeInline(&InlineEncoder{}, records)
	require.EqualValues(t, 2, data[len(block.Magic)])
	require.Regexp(t, "6162630102"+"01"+"00000000000000a1"+"00000000000000a206"+"05$", hex.EncodeToString(readPayload(t, data)))
	decoded, err := historytest.CollectRecords(DecodeInline(testTenant, data))
	require.NoError(t, err)
	require.Equal(t, records, decoded)
}

func FuzzDecodeHashes(f *testing.F) {
	f.Add(AppendHashes(nil, &hashedRecord), uint64(1))
	f.Fuzz(func(t *testing.T, hashes []byte, hashedCount uint64) {
		records := historytest.RemoveHashes(append(slices.Clone(testRecords), hashedRecord))
		if decodeHashes(chain.NewDecoder(hashes), records, hashedCount) {
			again, err := historytest.CollectRecords(DecodeInline(testTenant, encodeInline(&InlineEncoder{}, records)))
			require.NoError(t, err)
			require.Equal(t, records, again)
		}
	})
}

func TestDirectoryGoldenBytes(t *testing.T) {
	data := EncodeDirectory(testTenant, testEntries)
	require.Equal(t, "01640709e80701ac02", hex.EncodeToString(readPayload(t, data)))
	entries, err := DecodeDirectory(testTenant, data, 100)
	require.NoError(t, err)
	require.Equal(t, testEntries, entries)
	_, err = DecodeDirectory(testTenant, data, 101)
	require.ErrorContains(t, err, "expected 101")
}

func TestReusedInlineEncoderRoundTrips(t *testing.T) {
	history := historytest.New(1, 4096, 50)
	history.CommitRandom(100)
	history.CommitRewrite(200)
	history.CommitRandom(10)
	var encoder InlineEncoder
	for _, after := range []chain.Txid{0, 110, 100} {
		expected := history.ListRecords(after, 111)
		actual, err := historytest.CollectRecords(DecodeInline(testTenant, encodeInline(&encoder, expected)))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestKeysAreUniqueAndParse(t *testing.T) {
	key := NewKey(testTenant, 42)
	require.NotEqual(t, key, NewKey(testTenant, 42))
	firstTxid, ok := ParseKey(key)
	require.True(t, ok)
	require.EqualValues(t, 42, firstTxid)
	for _, other := range []string{"", "tenants/a/snapshots/g/000001-ab", "tenants/a/segments/x-1", "tenants/a/segments/12"} {
		_, ok := ParseKey(other)
		require.False(t, ok, other)
	}
}

func FuzzDecodeRecords(f *testing.F) {
	f.Add(readPayload(f, encodeInline(&InlineEncoder{}, testRecords)))
	f.Fuzz(func(t *testing.T, raw []byte) {
		if records, ok := decodeRecords(chain.NewDecoder(raw), 7); ok && len(records) > 0 {
			again, err := historytest.CollectRecords(DecodeInline(testTenant, encodeInline(&InlineEncoder{}, records)))
			require.NoError(t, err)
			require.Equal(t, records, again)
		}
	})
}

func FuzzDecodeDirectory(f *testing.F) {
	f.Add(readPayload(f, EncodeDirectory(testTenant, testEntries)))
	f.Fuzz(func(t *testing.T, raw []byte) {
		if entries, err := DecodeDirectory(testTenant, block.Append(nil, block.Header{Kind: block.Directory, Tenant: testTenant}, raw), 100); err == nil {
			again, err := DecodeDirectory(testTenant, EncodeDirectory(testTenant, entries), 100)
			require.NoError(t, err)
			require.Equal(t, entries, again)
		}
	})
}

func FuzzParseKey(f *testing.F) {
	f.Add(NewKey(testTenant, 42))
	f.Fuzz(func(t *testing.T, key string) {
		if firstTxid, ok := ParseKey(key); ok {
			require.Regexp(t, fmt.Sprintf(`/segments/0*%d-[^/]*$`, firstTxid), key)
		}
	})
}
