package node

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

// moveWithOutdatedNames reuses and deletes the name "shop" between two copies, of which the second skips skippedPrefix.
// It returns the stopped node, whose store is that copy, and the newest tenant.
func moveWithOutdatedNames(t *testing.T, skippedPrefix string) (*testNode, chain.TenantID) {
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
	node.store = network.mergeStores(advanceCopy, node.store, func(key string) bool { return strings.HasPrefix(key, skippedPrefix) })
	return node, newest.ID
}

func (n *testNode) checkShopIsBoundTo(expected chain.TenantID) error {
	bound, err := catalog.ResolveName(n.network.t.Context(), n.store.client, "shop")
	if err == nil && bound != expected {
		err = fmt.Errorf("the name selects the former tenant %s, expected %s", bound, expected)
	}
	return err
}

func TestCopyWithOutdatedNamesIsRepaired(t *testing.T) {
	node, newest := moveWithOutdatedNames(t, "name")
	startNodes(node)
	node.network.waitUntil(func() error { return node.checkShopIsBoundTo(newest) })
}

func TestCopyWithOutdatedNamesOfFormat3IsRepaired(t *testing.T) {
	node, newest := moveWithOutdatedNames(t, "name")
	current, err := catalog.HealManifest(t.Context(), node.store.client, newest)
	require.NoError(t, err)
	next := current.Manifest.Clone()
	next.HasHeldName = false // Format 3 lacks the field.
	_, err = catalog.SwapManifest(t.Context(), node.store.client, current, next)
	require.NoError(t, err)
	require.NoError(t, catalog.RepairCopiedName(t.Context(), node.store.client, newest))
	knownbug.ExpectFailure(t, "n2544", "selects the former tenant", node.checkShopIsBoundTo(newest))
}

func TestCopyWithAnOutdatedMarkerListsAnUndeletedTenant(t *testing.T) {
	network := newTestNetwork(t)
	node := network.newNode("node", "host", network.newStore(), 0)
	startNodes(node)
	node.createShop()
	_, err := node.admin.DeleteTenant(t.Context(), "shop")
	require.NoError(t, err)
	require.NoError(t, catalog.UpdateNameMarker(t.Context(), node.store.client, "shop"))
	advanceCopy := network.copyStore(node.store)
	_, err = node.admin.RestoreTenant(t.Context(), "shop", chain.Point{})
	require.NoError(t, err)
	node.stop()

	node.setEndpoint("copy")
	node.store = network.mergeStores(advanceCopy, node.store, func(key string) bool { return strings.HasPrefix(key, "name") })
	startNodes(node)
	network.waitUntil(func() error {
		tenants, err := node.admin.ListTenants(t.Context(), false)
		if err == nil && len(tenants) != 1 {
			err = fmt.Errorf("the listing has %d tenants, expected 1", len(tenants))
		}
		return err
	})
}

func TestCopyWithABindingOlderThanItsHolderListsTheNewestTenant(t *testing.T) {
	node, newest := moveWithOutdatedNames(t, "names/")
	startNodes(node)
	require.NoError(t, catalog.RepairCopiedName(t.Context(), node.store.client, newest))
	tenants, _, err := catalog.ListTenants(t.Context(), node.store.client, "", 10, true)
	require.NoError(t, err)
	require.NotEmpty(t, tenants)
	require.Equal(t, newest, tenants[0].Manifest.Tenant)
}

func TestUndeletionDuringTheRepairOfNamesSelectsNoFormerTenant(t *testing.T) {
	node, newest := moveWithOutdatedNames(t, "name")
	// The refused record of the former tenant keeps the repair from ending, as a long queue of other tenants does.
	require.NoError(t, node.store.SetFaults(1,
		emulator.Rule{Fault: emulator.FaultUnavailable, Method: http.MethodPut, KeyContains: "names/shop/former-"}))
	startNodes(node)
	var violation error
	if restored, err := node.admin.RestoreTenant(t.Context(), "shop", chain.Point{}); err == nil && restored.ID != newest {
		violation = fmt.Errorf("the call undeleted the former tenant %s, expected %s", restored.ID, newest)
	}
	knownbug.ExpectFailure(t, "n2722", "undeleted the former tenant", violation)
}
