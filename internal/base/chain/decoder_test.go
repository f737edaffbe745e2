package chain

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzDecoder(f *testing.F) {
	f.Add(AppendPosition(AppendString(nil, "node"), Position{Txid: 7, Time: -1, PageCount: 300, Checksum: Checksum{1, 2}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoder := NewDecoder(data)
		text, position := decoder.ReadString(), decoder.ReadPosition()
		if decoder.Err() != nil {
			require.False(t, decoder.IsComplete())
			require.Zero(t, decoder.ReadTenantID())
			return
		}
		decoder = NewDecoder(AppendPosition(AppendString(nil, text), position))
		require.Equal(t, text, decoder.ReadString())
		require.Equal(t, position, decoder.ReadPosition())
		require.True(t, decoder.IsComplete())
	})
}

func FuzzDecodeEnvelope(f *testing.F) {
	format := Format{Name: "sample", Magic: "BBXX", Version: 1}
	for _, content := range []string{"", "BBXX\x01body", "BBXX\x02body", "BBYY\x01"} {
		f.Add([]byte(content), uint(4))
	}
	f.Fuzz(func(t *testing.T, content []byte, damagedOffset uint) {
		encoded := AppendChecksum(bytes.Clone(content))
		body, err := format.DecodeEnvelope(encoded)
		if expected, hasHeader := bytes.CutPrefix(content, format.EncodeHeader()); hasHeader {
			require.NoError(t, err)
			require.Equal(t, expected, body)
		} else {
			require.Error(t, err)
		}
		encoded[damagedOffset%uint(len(encoded))]++
		_, err = format.DecodeEnvelope(encoded)
		require.ErrorIs(t, err, ErrMalformed)
	})
}

func FuzzUnmarshalText(f *testing.F) {
	f.Add(HashBytes(nil).String())
	f.Fuzz(func(t *testing.T, text string) {
		if id := new(TenantID); id.UnmarshalText([]byte(text)) == nil {
			require.Equal(t, strings.ToLower(text), id.String())
		}
		if checksum := new(Checksum); checksum.UnmarshalText([]byte(text)) == nil {
			require.Equal(t, strings.ToLower(text), checksum.String())
		}
	})
}
