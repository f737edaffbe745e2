package sourceapi

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
)

var (
	testSession = Session{Name: "shop", Tenant: chain.TenantID{1}, Node: "n1", Epoch: 7}
	testBase    = Base{Txid: 3, Checksum: chain.Checksum{Hi: 4, Lo: 5}}
	testPages   = []chain.PagePatch{{Page: 2, Data: []byte{2}}, {Page: 1, Data: []byte{1, 2, 3}}}
)

func checkCodec[T interface{ Encode() []byte }](t *testing.T, expected T, decode func(string, []byte) (T, error)) {
	t.Helper()
	body := expected.Encode()
	decoded, err := decode("shop", body)
	require.NoError(t, err)
	require.Equal(t, expected, decoded)
	for length := range body {
		_, err := decode("shop", body[:length])
		require.Equal(t, failure.InvalidRequest, failure.CodeOf(err), "length %d", length)
	}
}

func TestBodiesRoundTripAndRefuseTruncation(t *testing.T) {
	checkCodec(t, HashRequest{Session: testSession, Base: testBase, FirstPage: 1, PageCount: 9}, DecodeHashRequest)
	checkCodec(t, StagedPages{Session: testSession, Base: testBase, DiscardsEarlier: true, Pages: testPages}, DecodeStagedPages)
	checkCodec(t, Batch{Session: testSession, Base: testBase, Transactions: []Transaction{
		{PageCount: 2, Checksum: testBase.Checksum, NotBefore: 1, NotAfter: 2, IsStaged: true, Pages: testPages}, {PageCount: 1, NotAfter: 3},
	}}, DecodeBatch)
	checkCodec(t, Batch{Session: testSession, Base: testBase, Transactions: []Transaction{
		{PageCount: 2, NotAfter: 9, IsResync: true, Verified: VerifiedState{Txid: 4, Time: 5}},
	}}, DecodeBatch)
	checkCodec(t, Heartbeat{Files: []FileReport{{Session: testSession, Base: testBase, Watermark: 8, BackupTxid: 2, IsResyncing: true}}},
		func(_ string, body []byte) (Heartbeat, error) { return DecodeHeartbeat(body) })
}

func TestClockChangesOnlyAsFarAsAReplyProves(t *testing.T) {
	clock, sent := NewClock(0), time.Now()
	received, start := sent.Add(time.Second), clock.Convert(sent)
	clock.ObserveReply(sent, received, start.Add(time.Millisecond))
	require.Equal(t, start, clock.Convert(sent))
	clock.ObserveReply(sent, received, start.Add(time.Hour))
	require.Equal(t, start.Add(time.Hour), clock.Convert(received))
	clock.ObserveReply(sent, received, start.Add(-time.Hour))
	require.Equal(t, start.Add(-time.Hour), clock.Convert(sent))
}
