package patch

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// mutatePage returns a copy of page with random ranges overwritten, zeroed, moved and shifted.
func mutatePage(random *rand.Rand, page []byte) []byte {
	result := bytes.Clone(page)
	for range random.IntN(6) {
		target := result[random.IntN(len(page)):]
		target = target[:min(len(target), 1+random.IntN(1<<random.IntN(17)))]
		switch random.IntN(5) {
		case 0:
			clear(target)
		case 1:
			copy(target, page[random.IntN(len(page)):])
		case 2:
			copy(target[min(cellPointerSize, len(target)):], target)
		default:
			for index := range target {
				target[index] = byte(random.Uint32())
			}
		}
	}
	return result
}

func applyPatch(t require.TestingT, pageSize int, previous, patch []byte) []byte {
	page := bytes.Repeat([]byte{0xee}, pageSize)
	require.NoError(t, Apply(page, previous, patch))
	return page
}

func TestEncodedPatchesReproduceEveryImage(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pageSize := 512 << rapid.IntRange(0, 7).Draw(t, "pageSizeShift")
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		var encoder Encoder
		previous := mutatePage(random, mutatePage(random, make([]byte, pageSize)))
		for range 60 {
			current := mutatePage(random, previous)
			reference := previous
			if random.IntN(50) == 0 {
				reference = nil
			}
			patch := encoder.Encode(nil, reference, current)
			require.Equal(t, patch, new(Encoder).Encode([]byte{9}, reference, current)[1:])
			require.Equal(t, reference == nil, IgnoresPrevious(patch))
			require.LessOrEqual(t, len(patch), pageSize+8)
			require.Equal(t, current, applyPatch(t, pageSize, reference, patch))

			inPlace := bytes.Clone(previous)
			require.NoError(t, Apply(inPlace, inPlace, patch))
			require.Equal(t, current, inPlace)
			previous = current
		}
	})
}

func createCountingPage() []byte {
	page := make([]byte, 512)
	for index := range 256 {
		page[index] = byte(index)
	}
	return page
}

func TestGoldenBytes(t *testing.T) {
	previous := createCountingPage()
	current := bytes.Clone(previous)
	copy(current[16:], "abc")
	copy(current[32:], previous[34:50])
	clear(current[100:120])
	var encoder Encoder
	require.Equal(t, "01400d616263344222d00153", hex.EncodeToString(encoder.Encode(nil, previous, current)))
	require.Equal(t, []byte{headerRelative}, encoder.Encode(nil, previous, previous))

	sparse := make([]byte, 512)
	copy(sparse[16:], "abcdefgh")
	require.Equal(t, "0243216162636465666768", hex.EncodeToString(encoder.Encode(nil, nil, sparse)))
}

func TestMalformedPatchesAreRejected(t *testing.T) {
	for name, patch := range map[string][]byte{
		"empty":                  {},
		"unknown header":         {3},
		"zero length":            {1, 0},
		"truncated tag":          {1, 0x80},
		"truncated literal":      {1, 0x0d, 'a'},
		"length beyond the page": {1, 0x84, 0x10},
		"source beyond the page": {1, 0x0a, 0xff, 0x03},
		"operation after end":    {1, 0x80, 0x10, 0x07},
		"keep in absolute patch": {2, 0x04},
	} {
		t.Run(name, func(t *testing.T) {
			require.ErrorIs(t, Apply(make([]byte, 512), make([]byte, 512), patch), ErrMalformed)
		})
	}
}

func TestRelativePatchNeedsPreviousImage(t *testing.T) {
	require.ErrorContains(t, Apply(make([]byte, 512), nil, []byte{headerRelative}), "previous image")
}

func FuzzApply(f *testing.F) {
	f.Add([]byte("\x01\x40\x0dabc\x34\x42\x22\xd0\x01\x53"))
	f.Add([]byte("\x02\x43\x05a"))
	base := createCountingPage()
	f.Fuzz(func(t *testing.T, patch []byte) {
		expected, inPlace := bytes.Repeat([]byte{0xff}, len(base)), bytes.Clone(base)
		isValid := Apply(expected, base, patch) == nil
		require.Equal(t, isValid, Apply(inPlace, inPlace, patch) == nil)
		if isValid {
			require.Equal(t, expected, inPlace)
		}
	})
}

func FuzzEncode(f *testing.F) {
	f.Add(createCountingPage(), createCountingPage()[2:])
	f.Fuzz(func(t *testing.T, previousPrefix, currentPrefix []byte) {
		previous, current := make([]byte, 512), make([]byte, 512)
		copy(previous, previousPrefix)
		copy(current, currentPrefix)
		for _, reference := range [][]byte{previous, nil} {
			require.Equal(t, current, applyPatch(t, 512, reference, new(Encoder).Encode(nil, reference, current)))
		}
	})
}

func TestLongLiteralDoesNotHideTheMatchAfterIt(t *testing.T) {
	const pageSize, matchSize = 65536, 1024
	source, previous := rand.NewChaCha8([32]byte{}), make([]byte, pageSize)
	_, _ = source.Read(previous)
	for literalSize := 20_000; literalSize < 20_000+maxStep*indexStride; literalSize++ {
		for name, match := range map[string][]byte{
			"kept": previous[literalSize:], "moved": previous[3:], "zeros": zeroPage[:],
		} {
			current := make([]byte, pageSize)
			_, _ = source.Read(current)
			copy(current[literalSize:], match[:matchSize])
			patch := new(Encoder).Encode(nil, previous, current)
			require.Less(t, len(patch), pageSize-matchSize+32, "%s after %d bytes", name, literalSize)
			require.True(t, bytes.Equal(current, applyPatch(t, pageSize, previous, patch)))
		}
	}
}
