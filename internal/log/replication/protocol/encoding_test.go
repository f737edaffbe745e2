package protocol

import (
	"bytes"
	"encoding/hex"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
)

var (
	testLog     = LogID{Stream: chain.StreamID{Node: "o", Number: 1}, Epoch: 2}
	testMessage = Message{
		Kind: KindAppend, Flags: FlagGap, From: "o", To: "a", Log: testLog, Request: 3, Round: 4, LoadID: 5,
		Start: 6, Offset: 7, Synced: 8, Proofs: Proofs{{"a", 300}}, Frames: []byte("frames"),
	}
	testMetadata = Metadata{Log: testLog, Base: 9, Fenced: true, Proofs: Proofs{{"a", 300}}}
)

func TestEncodingsMatchGoldenBytes(t *testing.T) {
	encodedMessage, encodedMetadata := AppendMessage(nil, testMessage), EncodeMetadata(testMetadata)
	require.Equal(t, "4242524d011b00000010f425ae0104030405060708016f0161016f0102010161ac026672616d6573", hex.EncodeToString(encodedMessage))
	require.Equal(t, "42425243010b00000064f0b468016f01020902010161ac02", hex.EncodeToString(encodedMetadata))
	message, err := ReadMessage(bytes.NewReader(encodedMessage))
	require.NoError(t, err)
	require.Equal(t, testMessage, message)
	metadata, err := DecodeMetadata(encodedMetadata)
	require.NoError(t, err)
	require.Equal(t, testMetadata, metadata)
}

func TestTruncatedOrCorruptMetadataIsMalformed(t *testing.T) {
	encoded := EncodeMetadata(testMetadata)
	for index := range encoded {
		corrupt := slices.Clone(encoded)
		corrupt[index] ^= 0x10
		for _, data := range [][]byte{corrupt, encoded[:index]} {
			_, err := DecodeMetadata(data)
			require.ErrorIs(t, err, chain.ErrMalformed)
		}
	}
}

// buildInputs returns data itself, and data as the body of a valid envelope.
func buildInputs(magic string, data []byte) [][]byte {
	return [][]byte{data, appendEnvelope(nil, magic, func(body []byte) []byte { return append(body, data...) })}
}

func FuzzReadMessage(f *testing.F) {
	f.Add(AppendMessage(nil, testMessage)[headerSize:])
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, input := range buildInputs(messageMagic, data) {
			if message, err := ReadMessage(bytes.NewReader(input)); err == nil {
				decoded, err := ReadMessage(bytes.NewReader(AppendMessage(nil, message)))
				require.NoError(t, err)
				require.Equal(t, message, decoded)
			}
		}
	})
}

func FuzzDecodeMetadata(f *testing.F) {
	f.Add(EncodeMetadata(testMetadata)[headerSize:])
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, input := range buildInputs(metadataMagic, data) {
			if metadata, err := DecodeMetadata(input); err == nil {
				decoded, err := DecodeMetadata(EncodeMetadata(metadata))
				require.NoError(t, err)
				require.Equal(t, metadata, decoded)
			}
		}
	})
}
