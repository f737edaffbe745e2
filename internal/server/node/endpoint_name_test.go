package node

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/tools/emulator/emulatortest"
)

// The audit of a copy would refuse the store for its missing snapshot.
func TestNewEndpointNameIsNotAuditedAsACopy(t *testing.T) {
	network := newTestNetwork(t)
	store := network.newStore()
	nodes := network.newCluster("host", store)
	startNodes(nodes...)
	owner := nodes[0]
	owner.createShop()
	owner.stop()
	var snapshotKeys []string
	for _, key := range store.CloneContents(emulatortest.InProcessBucketAndPrefix).Keys() {
		if strings.Contains(key, "/snapshots/") {
			snapshotKeys = append(snapshotKeys, key)
		}
	}
	require.NotEmpty(t, snapshotKeys)
	require.NoError(t, store.client.Delete(t.Context(), snapshotKeys...))

	owner.setEndpoint("alias")
	owner.requireRefusal(network.copyStore(store), "incomplete copy")
	owner.start()
	var exitErr error
	network.waitUntil(func() error {
		select {
		case <-owner.ended:
			exitErr = owner.err
			return nil
		default:
			_, err := owner.admin.ExecuteSQL(t.Context(), "shop", "SELECT 1")
			return err
		}
	})
	require.NoError(t, exitErr)
	owner.requireRowCount(1)
}
