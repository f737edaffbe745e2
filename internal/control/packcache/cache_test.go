package packcache

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/blockcache"
)

func TestOneRequestReadsThePiecesOfAPackUpToALargeGap(t *testing.T) {
	first, near, far := location{"a", 0, 10}, location{"a", maxGapBytes, 10}, location{"a", 3 * maxGapBytes, 10}
	other := location{"b", 3*maxGapBytes + 10, 10}
	assert.Equal(t, [][]location{{first, near}, {far}, {other}}, groupAdjacent([]location{other, far, first, near}))
}

func TestSmallTenantsAreSharedFirstWithinTheCapacity(t *testing.T) {
	index := &pack.Index{Tenants: map[chain.TenantID]pack.Tenant{}}
	for _, length := range []int64{maxTenantBytes + 1, 3 << 20, 2 << 20, 1 << 20} {
		pieces := []pack.Piece{{Location: pack.Location{Length: length}}}
		attachment := pack.Attachment{Attached: true, Pieces: pieces, PieceBytes: length}
		index.Tenants[chain.NewTenantID()] = pack.Tenant{Attachment: attachment}
	}
	for capacity, expected := range map[int64][]int64{16 << 20: {1 << 20, 2 << 20}, 1 << 30: {1 << 20, 2 << 20, 3 << 20}} {
		var lengths []int64
		for shared := range New(nil, nil, blockcache.New(capacity)).selectSharedPieces(chain.StreamID{}, index) {
			lengths = append(lengths, shared.Length)
		}
		assert.ElementsMatch(t, expected, lengths)
	}
}
