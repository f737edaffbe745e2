package patchlog

import (
	"bytes"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs"
)

func TestRangesKeepTheirOrderAtAnyMemoryLimit(t *testing.T) {
	for _, memoryLimit := range []int{0, 10_000, 2 << 20, 1 << 30} {
		directory, random := t.TempDir(), rand.New(rand.NewPCG(1, 2))
		log := New(10, memoryLimit, vfs.OS, directory)
		expected := map[int][]chain.PagePatch{}
		for index := range 5000 {
			patch := chain.PagePatch{Page: 1 + random.Uint32N(40), Data: bytes.Repeat([]byte{byte(index)}, 1+random.IntN(2000))}
			rangeIndex := log.RangeOf(patch.Page)
			require.NoError(t, log.Add(rangeIndex, patch))
			require.LessOrEqual(t, log.memoryBytes, memoryLimit)
			expected[rangeIndex] = append(expected[rangeIndex], patch)
		}
		actual := map[int][]chain.PagePatch{}
		for rangeIndex := range log.RangeCount() + 1 {
			require.NoError(t, log.VisitRange(rangeIndex, func(patch chain.PagePatch) error {
				actual[rangeIndex] = append(actual[rangeIndex], chain.PagePatch{Page: patch.Page, Data: bytes.Clone(patch.Data)})
				return nil
			}))
		}
		require.Equal(t, expected, actual)
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Empty(t, entries)
		log.Close()
	}
}

func TestDamagedSpillFileIsDetected(t *testing.T) {
	log := New(10, 0, vfs.OS, t.TempDir())
	defer log.Close()
	require.NoError(t, log.Add(0, chain.PagePatch{Page: 1, Data: []byte("patch")}))
	_, err := log.file.WriteAt([]byte("X"), 3)
	require.NoError(t, err)
	require.ErrorContains(t, log.VisitRange(0, func(chain.PagePatch) error { return nil }), "checksum mismatch")
}
