package acceptloss

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/log/replication"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

// fakeCluster has one node, whose stream has no tenant.
type fakeCluster struct {
	Claims
	report        replication.Report
	assessErr     error
	acceptedCount int
}

func (*fakeCluster) FindNode(_ context.Context, node string) (cluster.Record, error) {
	return cluster.Record{Address: peer.Address{Node: node}, StreamNumber: 1}, nil
}

func (*fakeCluster) Probe(context.Context, string, time.Duration) (cluster.Status, error) {
	return cluster.Status{}, errors.New("the node is down")
}

func (c *fakeCluster) AssessLoss(context.Context, chain.StreamID) (replication.Report, error) {
	return c.report, c.assessErr
}

func (c *fakeCluster) Recover(context.Context, chain.StreamID, bool) (replication.Report, error) {
	c.acceptedCount++
	return c.report, nil
}

func TestOnlyALogWithoutAQuorumIsSealedWithALoss(t *testing.T) {
	for name, test := range map[string]struct {
		cluster             fakeCluster
		isDryRun, isRefused bool
		expectedCount       int
	}{
		"live owner": {cluster: fakeCluster{assessErr: replication.ErrOwnerAlive}, isRefused: true},
		"quorum":     {cluster: fakeCluster{report: replication.Report{HasQuorum: true}}, isRefused: true},
		"dry run":    {cluster: fakeCluster{assessErr: replication.ErrNoQuorum}, isDryRun: true},
		"no quorum":  {cluster: fakeCluster{assessErr: replication.ErrNoQuorum}, expectedCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			store, fake := memstore.New(), &test.cluster
			_, err := stream.OpenEpoch(t.Context(), store, chain.StreamID{Node: "node", Number: 1}, 1, nil)
			require.NoError(t, err)
			acceptor := Acceptor{Store: store, Nodes: fake, Claims: fake, Logs: fake}
			_, err = acceptor.AcceptLoss(t.Context(), "node", test.isDryRun)
			if test.isRefused {
				require.ErrorIs(t, err, errLogIsSafe)
			} else {
				require.NoError(t, err)
			}
			require.Equal(t, test.expectedCount, fake.acceptedCount)
		})
	}
}
