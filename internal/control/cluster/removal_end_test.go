package cluster

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestEveryNodeLearnsThatARemovedNodeHasRegisteredAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := newMemoryFleet()
		var others []*Membership
		for range 4 * neighborCount {
			others = append(others, fleet.addNode(t, ""))
		}
		removed := fleet.addNode(t, "")
		restarted := NewMembership(fleet.Store, removed.client, removed.Self())
		_, err := removed.Register(t.Context(), func(record *Record) { record.Removed = true })
		require.NoError(t, err)
		removed.announceRecordChange(t.Context(), removed.nodeID)
		require.NotContains(t, others[0].ListActiveNodes(), removed.nodeID)

		_, err = restarted.Register(t.Context(), func(*Record) {})
		require.NoError(t, err)
		require.NoError(t, restarted.Join(t.Context()))
		synctest.Wait()
		for _, other := range others {
			require.Contains(t, other.ListActiveNodes(), removed.nodeID, other.nodeID)
		}
	})
}
