package restore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
)

func TestUnboundedCandidatesStayAnUncertainTimestampWithoutAnOwner(t *testing.T) {
	found := candidates{first: chain.Position{Txid: 4}, last: chain.Position{Txid: 6}, hasUnpublished: true}
	refusal := failure.From(BoundCandidates(found.newError(1), UnknownLastTxid))
	require.Equal(t, failure.TimestampUncertain, refusal.Code)
	require.EqualValues(t, 4, *refusal.FromTxid)
	require.Equal(t, *refusal.ToTxid, chain.Txid(float64(*refusal.ToTxid)))
	require.Greater(t, *refusal.ToTxid, found.last.Txid)
	require.Contains(t, refusal.Message, "txids 4 to 6, or a later one")
}
