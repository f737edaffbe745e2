package node

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

func TestCopyWithOutdatedNamesIsRefusedOrRepaired(t *testing.T) {
	network := newTestNetwork(t)
	node := network.newNode("node", "host", network.newStore(), 0)
	startNodes(node)
	node.createShop()
	advanceCopy := network.copyStore(node.store)
	_, err := node.admin.DeleteTenant(t.Context(), "shop")
	require.NoError(t, err)
	newest, err := node.admin.CreateTenant(t.Context(), "shop", adminapi.CreateRequest{})
	require.NoError(t, err)
	_, err = node.admin.DeleteTenant(t.Context(), "shop")
	require.NoError(t, err)
	node.stop()

	node.setEndpoint("copy")
	node.store = network.mergeStores(advanceCopy, node.store, func(key string) bool { return strings.HasPrefix(key, "name") })
	node.start()
	isRefused := false
	network.waitUntil(func() error {
		select {
		case <-node.ended:
			isRefused = true
			return nil
		default:
		}
		health, err := node.getHealth()
		if err == nil && !health.Ready {
			err = errors.New("the node is not ready")
		}
		return err
	})
	var violation error
	if isRefused {
		require.ErrorIs(t, node.err, errWrongStore)
	} else if bound, err := catalog.ResolveName(t.Context(), node.store.client, "shop"); err != nil {
		t.Fatal(err)
	} else if bound != newest.ID {
		violation = fmt.Errorf("the name selects the former tenant %s, expected %s", bound, newest.ID)
	}
	knownbug.ExpectFailure(t, "n2544", "selects the former tenant", violation)
}
