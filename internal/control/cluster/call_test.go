package cluster

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/delivery"
	"bilberry.dev/bilberry/internal/control/peer"
)

const countMethod peer.Method[string, int64] = "count"

func TestForwarderSendsNothingToANodeThatWasPoweredOffUnnoticed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := newMemoryFleet()
		owner := fleet.addNode(t, "").Self().Address
		var requestCount atomic.Int64
		countMethod.Handle(fleet.Servers[owner.Node], func(context.Context, string) (int64, error) {
			return requestCount.Add(1), nil
		})
		forwarder := Forwarder{Membership: fleet.addNode(t, ""), SuspectTimeout: 2 * time.Second, AbandonTimeout: 12 * time.Second}
		time.Sleep(time.Minute)
		_, err := CallOnce(t.Context(), forwarder, owner, countMethod, "")
		require.NoError(t, err)

		fleet.IsPoweredOff.Store(true)
		time.Sleep(10 * time.Second)
		startTime := time.Now()
		_, err = CallOnce(t.Context(), forwarder, owner, countMethod, "")
		require.ErrorIs(t, err, delivery.ErrNotSent)
		require.Equal(t, forwarder.SuspectTimeout, time.Since(startTime))

		fleet.IsPoweredOff.Store(false)
		time.Sleep(WatchProbeTimeout)
		count, err := CallOnce(t.Context(), forwarder, owner, countMethod, "")
		require.NoError(t, err)
		require.EqualValues(t, 2, count)
	})
}

func TestForwarderSendsNothingToTheAddressOfAReplacedProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := newMemoryFleet()
		owner := fleet.addNode(t, "")
		formerAddress := owner.Self().Address
		var requestCount atomic.Int64
		countMethod.Handle(fleet.Servers[owner.nodeID], func(context.Context, string) (int64, error) {
			return requestCount.Add(1), nil
		})
		forwarder := Forwarder{Membership: fleet.addNode(t, ""), SuspectTimeout: 2 * time.Second, AbandonTimeout: 12 * time.Second}
		_, err := CallOnce(t.Context(), forwarder, formerAddress, countMethod, "")
		require.NoError(t, err)

		fleet.Servers["replacement"] = fleet.Servers[owner.nodeID]
		replacement := NewMembership(fleet.Store, owner.client, Record{Address: peer.Address{Node: owner.nodeID, URL: "http://replacement"}})
		_, err = replacement.Register(t.Context(), func(*Record) {})
		require.NoError(t, err)
		_, err = replacement.Probe(t.Context(), forwarder.Membership.nodeID, 0)
		require.NoError(t, err)

		_, err = CallOnce(t.Context(), forwarder, formerAddress, countMethod, "")
		require.ErrorIs(t, err, delivery.ErrNotSent)
		count, err := CallOnce(t.Context(), forwarder, replacement.Self().Address, countMethod, "")
		require.NoError(t, err)
		require.EqualValues(t, 2, count)
	})
}
