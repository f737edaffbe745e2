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
	"bilberry.dev/bilberry/internal/format/pack"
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

func TestReplicaHoldsPollsUntilItsFailoverBegins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := clustertest.NewFleet()
		replicaMembers := fleet.JoinNode(t)
		replicaID, tenant := replicaMembers.Self().Node, chain.TenantID{1}
		replica := NewReassigner(fleet.Store, replicaMembers, nil)
		replica.HandlePeers(fleet.Servers[replicaID])
		waiter := NewReassigner(fleet.Store, sharedReplica{fleet.JoinNode(t), replicaID}, nil)
		fleet.CallCount.Store(0)
		for range 100 {
			waiter.FindClaimer("failed", tenant)
			time.Sleep(50 * time.Millisecond)
		}
		assert.EqualValues(t, 4, fleet.CallCount.Load(), "calls in 5 s, probes included")

		queue := newClaimQueue([]chain.TenantID{tenant}, pack.Index{})
		defer replica.addQueue(chain.StreamID{Node: "failed", Number: 1}, queue)()
		synctest.Wait()
		assert.Len(t, queue.awaited, 1, "the held poll promotes its tenant at once")

		replica.claimers.addClaimers("failed", claimers{tenant: replicaMembers.Self().Address})
		waiter.FindClaimer("failed", tenant)
		synctest.Wait()
		claimer, _ := waiter.FindClaimer("failed", tenant)
		assert.Equal(t, replicaID, claimer.Node)
	})
}

func TestShutdownEndsHeldPolls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replica, startTime := NewReassigner(nil, nil, nil), time.Now()
		time.AfterFunc(time.Millisecond, replica.Close)
		_, err := replica.answerWaitingNode(t.Context(), awaitRequest{Node: "failed", Tenants: []chain.TenantID{{1}}})
		assert.NoError(t, err)
		assert.Equal(t, time.Millisecond, time.Since(startTime))
	})
}
