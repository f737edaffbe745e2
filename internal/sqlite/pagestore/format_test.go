package pagestore

import (
	"bytes"
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
)

var (
	samplePosition = chain.Position{Txid: 5, Time: 6, PageCount: 7, Checksum: chain.Checksum{Hi: 8, Lo: 9}}
	sampleHeader   = header{pageSize: 4096, position: samplePosition, journalSize: 10, journalSum: chain.Checksum{Hi: 11, Lo: 12}}
	sampleState    = snapshotState{position: samplePosition, coveredTxid: 13, undoPages: pageSet{0b110}}
)

func TestGoldenBytes(t *testing.T) {
	const positionHex = "050607" + "0000000000000008" + "0000000000000009"
	encoded := encodeHeader(sampleHeader)
	require.Len(t, encoded, headerSize)
	assert.Equal(t, "4242504801"+"8020"+positionHex+"0a"+"000000000000000b"+"000000000000000c",
		hex.EncodeToString(bytes.TrimRight(encoded[:496], "\x00")))
	assert.Equal(t, "58952556284cbeee889e511cb54f9127", hex.EncodeToString(encoded[496:]))
	assert.Equal(t, "4242505601"+positionHex+"0d0106"+"57b4b0e9497077cc1c5250ccbe50b7a8", hex.EncodeToString(encodeSnapshotState(sampleState)))

	f := newFixture(t)
	assert.Equal(t, chain.HashPage(2, f.history[0][1024:2048]).Append(nil), f.files.readFile(hashesPath)[4112:4128])
	f.commitPages(2, 4, 8)
	f.interruptCheckpoint()
	assert.Equal(t, "BBPJ\x01\x00\x00\x00\x02\x00\x00\x00\x03"+string(f.history[1][1024:4096]), string(f.files.readFile(journalPath)))
}

func removeChecksum(data []byte) []byte { return data[:len(data)-chain.ChecksumSize] }

func TestLaterFormatVersionIsNotMistakenForDamage(t *testing.T) {
	data := removeChecksum(encodeHeader(sampleHeader))
	data[len(headerFormat.Magic)]++
	_, err := decodeHeader(chain.AppendChecksum(data))
	require.ErrorContains(t, err, "unsupported page store format version 2")
	require.NotErrorIs(t, err, ErrDamaged)
}

// fuzzRoundTrip adds a valid checksum to each input, so that the fuzzer reaches the fields.
func fuzzRoundTrip[T any](f *testing.F, sample T, encode func(T) []byte, decode func([]byte) (T, error)) {
	f.Add(removeChecksum(encode(sample)))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, input := range [][]byte{data, chain.AppendChecksum(bytes.Clone(data))} {
			if value, err := decode(input); err == nil {
				decoded, err := decode(encode(value))
				require.NoError(t, err)
				require.Equal(t, value, decoded)
			}
		}
	})
}

func FuzzDecodeHeader(f *testing.F) { fuzzRoundTrip(f, sampleHeader, encodeHeader, decodeHeader) }

func FuzzDecodeSnapshotState(f *testing.F) {
	fuzzRoundTrip(f, sampleState, encodeSnapshotState, decodeSnapshotState)
}

func FuzzReadJournal(f *testing.F) {
	page := bytes.Repeat([]byte{1}, 512)
	valid := append([]byte("BBPJ\x01\x00\x00\x00\x02\x00\x00\x00\x01"), page...)
	f.Add(valid)
	f.Fuzz(func(t *testing.T, data []byte) {
		files := newMemoryFileSystem()
		files.writeFile(journalPath, data)
		journal, err := files.OpenFile(journalPath, 0)
		require.NoError(t, err)
		stored := header{pageSize: 512, position: samplePosition, journalSize: int64(len(data)), journalSum: chain.HashPage(2, page)}
		err = readJournal(journal, stored, func(block) error { return nil })
		require.Equal(t, bytes.Equal(valid, data), err == nil)
	})
}
