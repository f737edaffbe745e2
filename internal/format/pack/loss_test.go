package pack

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/segment"
)

func newAttachedIndex(id chain.TenantID) Index {
	var index Index
	index.OpenEpoch(1, nil)
	index.Apply(&Pack{ID: ID{1, 1}, Progress: Progress{ClosedTime: 10}, Events: []Event{{Kind: EventAttach, Tenant: id, OwnershipEpoch: 1}}})
	return index
}

func TestOnlyAnIndexWithALossLeavesVersionOne(t *testing.T) {
	id := chain.NewTenantID()
	index := newAttachedIndex(id)
	_, err := indexFormat.DecodeEnvelope(index.Encode())
	require.NoError(t, err)

	index.RecordLoss(Loss{Slot: ID{1, 2}, EndOffset: 7, EndTime: 20}, nil)
	_, err = indexFormat.DecodeEnvelope(index.Encode())
	require.ErrorIs(t, err, chain.ErrUnsupportedVersion)
	decoded, err := DecodeIndex(index.Encode())
	require.NoError(t, err)
	require.Equal(t, index, decoded)
	require.EqualValues(t, 10, decoded.GetClosedTime(id))
}

func TestUnknownIndexFieldIsNotDamage(t *testing.T) {
	id := chain.NewTenantID()
	index := newAttachedIndex(id)
	index.Apply(&Pack{ID: ID{1, 2}, Events: []Event{{
		Kind: EventPiece, Tenant: id, OwnershipEpoch: 1, FirstTxid: 1, Head: chain.Position{Txid: 1}, Location: Location{Segment: &segment.Ref{}},
	}}})
	encoded := index.Encode()
	content := encoded[:len(encoded)-chain.ChecksumSize]
	for _, changed := range [][]byte{append(slices.Clone(content), 1), bytes.Replace(content, []byte(`"level"`), []byte(`"other"`), 1)} {
		_, err := DecodeIndex(chain.AppendChecksum(changed))
		require.ErrorIs(t, err, chain.ErrUnsupportedVersion)
	}
}
