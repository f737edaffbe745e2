package transfer

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/testsupport/peertest"
)

func requireRequestIsDelivered[Request, Response any](t *testing.T, method peer.Method[Request, Response], request Request) {
	network := peertest.NewNetwork()
	_, client := network.AddNode(t.Context())
	address, _ := network.AddNode(t.Context())
	var received Request
	method.Handle(network.Servers[address.Node], func(_ context.Context, decoded Request) (response Response, _ error) {
		received = decoded
		return response, nil
	})
	_, err := method.Call(t.Context(), client, address, request)
	require.NoError(t, err)
	require.Equal(t, request, received)
}

func TestStandbyReceivesATailOfManyPieces(t *testing.T) {
	request := followRequest{Tenant: chain.NewTenantID(), Tail: stream.Tail{Pieces: make([]stream.Piece, 20_000)}}
	for index := range request.Tail.Pieces {
		request.Tail.Pieces[index].FirstTxid, request.Tail.Pieces[index].LastTxid = chain.Txid(index+1), chain.Txid(index+1)
	}
	requireRequestIsDelivered(t, followMethod, request)
}

func TestTargetReceivesALargeManifest(t *testing.T) {
	requireRequestIsDelivered(t, openCommittedMethod, openCommittedRequest{Tenant: chain.NewTenantID(), Manifest: make([]byte, 4<<20)})
}
