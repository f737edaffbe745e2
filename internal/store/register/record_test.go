package register

import (
	"bytes"
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

var exampleRecord = record{
	changeID: changeID{revision: 7, nonce: [nonceSize]byte{0: 0xaa}}, salt: [saltSize]byte{3: 0xbb}, data: []byte("data"),
}

func TestRecordGoldenBytes(t *testing.T) {
	const expected = "42425247" + "01000000" + "0700000000000000" + "aa0000000000000000000000000000bb" +
		"0400000000000000" + "64617461" + "7feaf6d81e08196d8e712af121235510"
	assert.Equal(t, expected, hex.EncodeToString(exampleRecord.encode()))
}

func TestDecodeRejectsEveryTruncationAndFlip(t *testing.T) {
	encoded := exampleRecord.encode()
	for offset := range encoded {
		_, err := decodeRecord(encoded[:offset])
		assert.ErrorIs(t, err, errTruncated)
		flipped := bytes.Clone(encoded)
		flipped[offset] ^= 1
		_, err = decodeRecord(flipped)
		require.Error(t, err)
		assert.NotErrorIs(t, err, chain.ErrUnsupportedVersion)
	}
}

func TestNewerFormatVersionIsNotOverwritten(t *testing.T) {
	store, encoded := memstore.New(), exampleRecord.encode()
	_, err := store.Put(t.Context(), "key.1", encoded, objectstore.PutOptions{})
	require.NoError(t, err)
	newer := encoded[:len(encoded)-checksumSize]
	newer[len(magic)]++
	_, err = store.Put(t.Context(), "key.0", chain.HashBytes(newer).Append(newer), objectstore.PutOptions{})
	require.NoError(t, err)
	_, err = Heal(t.Context(), store, "key")
	assert.ErrorIs(t, err, chain.ErrUnsupportedVersion)
}

func FuzzDecodeRecord(f *testing.F) {
	f.Add(exampleRecord.encode())
	f.Add(exampleRecord.encode()[:headerSize+len(exampleRecord.data)])
	f.Fuzz(func(t *testing.T, input []byte) {
		for _, encoded := range [][]byte{input, chain.HashBytes(input).Append(bytes.Clone(input))} {
			if decoded, err := decodeRecord(encoded); err == nil {
				require.Equal(t, encoded, decoded.encode())
			}
		}
	})
}
