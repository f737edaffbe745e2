package block

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"bilberry.dev/bilberry/internal/base/chain"
)

var testHeader = Header{Kind: Pages, Tenant: chain.TenantID{0xaa, 15: 0xbb}, First: 2, Last: 3}

func TestGoldenBytes(t *testing.T) {
	require.Equal(t, "42424c4b010400aa0000000000000000000000000000bb000000000000000200000000000000030000000300000003616263b15a2caaf66d68c0", hex.EncodeToString(Append(nil, testHeader, []byte("abc"))))
}

func TestPayloadRoundTripsWithoutWritingBeyondCapacity(t *testing.T) {
	for _, raw := range [][]byte{{}, []byte("short"), bytes.Repeat([]byte("compressible"), 200_000)} {
		encoded := Append(nil, testHeader, raw)
		require.LessOrEqual(t, len(encoded), len(raw)+Overhead)
		parsed, err := Parse(encoded)
		require.NoError(t, err)
		require.Equal(t, testHeader, parsed.Header)

		buffer := make([]byte, len(raw)+32)
		payload, err := parsed.AppendPayload(buffer[:0:len(raw)])
		require.NoError(t, err)
		require.Equal(t, raw, payload)
		require.Equal(t, append(bytes.Clone(raw), make([]byte, 32)...), buffer)
	}
}

func TestEveryBitFlipAndTruncationIsRejected(t *testing.T) {
	encoded := Append(nil, testHeader, bytes.Repeat([]byte("compressible"), 100))
	for bit := range 8 * len(encoded) {
		flipped := bytes.Clone(encoded)
		flipped[bit/8] ^= 1 << (bit % 8)
		_, err := ParseAll(flipped, Pages, testHeader.Tenant)
		require.Error(t, err)
		_, err = ParseAll(encoded[:bit/8], Pages, testHeader.Tenant)
		require.Error(t, err)
	}
}

func TestBlockOfAnotherTenantOrKindIsRejected(t *testing.T) {
	encoded := Append(nil, testHeader, nil)
	_, err := ParseAll(encoded, Pages, chain.TenantID{1})
	require.ErrorContains(t, err, testHeader.Tenant.String())
	_, err = ParseAll(encoded, History, testHeader.Tenant)
	require.ErrorContains(t, err, "expected history")
}

func FuzzParse(f *testing.F) {
	seed := Append(nil, testHeader, bytes.Repeat([]byte("compressible"), 100))
	f.Add(seed[:len(seed)-checksumSize])
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := Parse(binary.BigEndian.AppendUint64(bytes.Clone(data), xxh3.Hash(data)))
		if err != nil {
			return
		}
		if payload, err := parsed.AppendPayload(nil); err == nil {
			require.Len(t, payload, parsed.RawSize)
		}
	})
}
