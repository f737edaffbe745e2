package failover

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/testsupport/clustertest"
)

// sharedReplica gives every node the same log replica.
type sharedReplica struct {
	*cluster.Membership
	replica string
}

func (s sharedReplica) GetMember(node string) cluster.Member {
	known := s.Membership.GetMember(node)
	known.LastReady.Replicas = []string{s.replica}
	return known
}

// countPolls waits for a tenant of each of failedCount nodes for 8 s, and returns the calls that their replica gets.
func countPolls(t *testing.T, failedCount int, responseDelay time.Duration) int64 {
	fleet := clustertest.NewFleet()
	replica := fleet.JoinNode(t).Self().Node
	var callCount atomic.Int64
	awaitClaimsMethod.Handle(fleet.Servers[replica], func(context.Context, awaitRequest) (awaitResponse, error) {
		callCount.Add(1)
		time.Sleep(responseDelay)
		return awaitResponse{RemainingCount: 1}, nil
	})
	reassigner := NewReassigner(fleet.Store, sharedReplica{fleet.JoinNode(t), replica}, nil)
	for range 160 {
		for index := range failedCount {
			reassigner.FindClaimer(fmt.Sprint("failed-", index), chain.TenantID{1})
		}
		time.Sleep(50 * time.Millisecond)
	}
	time.Sleep(claimerLifetime)
	return callCount.Load()
}

func TestPollsForClaimersDoNotGrowWithTheFailedNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		assert.EqualValues(t, 80, countPolls(t, 1, 0))
		assert.Less(t, countPolls(t, 130, 0), int64(800))
	})
}

func TestSlowReplicaGetsOnePollAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { assert.LessOrEqual(t, countPolls(t, 1, 2*time.Second), int64(4)) })
}
