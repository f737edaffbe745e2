package node

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/store/catalog"
)

func getError(_ any, err error) error { return err }

func TestLimitsStaffAndReportsWaitForFormat5(t *testing.T) {
	network, first := startShopNode(t)
	store := first.store
	nodes := []*testNode{first, network.newNode("other", "other", store, 0)}
	startNodes(nodes[1])
	ctx, admin := t.Context(), nodes[0].admin
	stopNodes(nodes...)
	require.NoError(t, store.client.Delete(ctx, listRecordKeys()...))
	for _, node := range nodes {
		node.revertToFormat4()
	}
	startNodes(nodes[0])
	nodes[0].requireRowCount(1)
	// Like every token of format 4, it names no cluster.
	owner, err := admin.CreateToken(ctx, "shop", adminapi.TokenRequest{Access: adminapi.AccessOwner})
	require.NoError(t, err)

	calls := map[string]func() error{
		"create": func() error {
			return getError(admin.CreateTenant(ctx, "created", adminapi.CreateRequest{TenantSettings: adminapi.TenantSettings{MaxForkCount: new(1)}}))
		},
		"import": func() error {
			const dump = "BEGIN;\nCREATE TABLE items(value);\nCOMMIT;\n"
			return getError(admin.ImportUpload(ctx, "imported", client.Upload{
				Format: adminapi.FormatDump, Content: strings.NewReader(dump), Size: int64(len(dump)),
				Settings: adminapi.TenantSettings{BlockWrites: new(true)},
			}))
		},
		"staff token": func() error {
			return getError(admin.CreateStaffToken(ctx, adminapi.StaffTokenRequest{Name: "ada", Role: adminapi.RoleViewer}))
		},
		"audit log":     func() error { return getError(admin.ReadAuditLog(ctx, adminapi.AuditQuery{}, "", 100)) },
		"usage":         func() error { return getError(admin.ListUsage(ctx, adminapi.UsageQuery{}, "", 100)) },
		"verifications": func() error { return getError(admin.ListVerifications(ctx, adminapi.VerificationQuery{}, "", 100)) },
	}
	for name, settings := range map[string]adminapi.TenantSettings{
		"max_size_bytes": {MaxSizeBytes: new(int64(1 << 20))}, "max_fork_count": {MaxForkCount: new(0)},
		"block_writes": {BlockWrites: new(true)}, "delete_protection": {DeleteProtection: new(true)},
	} {
		calls[name] = func() error { return getError(admin.UpdateSettings(ctx, "shop", settings)) }
	}
	before := store.readObjects(t)
	for name, call := range calls {
		err := call()
		require.Equal(t, failure.Conflict, failure.CodeOf(err), "%s: %v", name, err)
		require.ErrorContains(t, err, "once every node is upgraded", name)
	}
	ownerClient := client.New(nodes[0].settings.AdvertiseURL, owner.Token, client.Options{Transport: client.NewTransportWithDialer(nil, network.dial)})
	require.NoError(t, getError(ownerClient.ForkTenant(ctx, "shop", "copy", chain.Point{})))
	nodes[0].insertRow()
	for _, name := range []string{"shop", "copy"} {
		stored, err := catalog.ReadManifestByName(ctx, store.client, name)
		require.NoError(t, err)
		require.Zero(t, stored.Limits, name)
		require.Empty(t, stored.ForkSlots, name)
	}
	for key := range store.readObjects(t) {
		if _, isEarlier := before[key]; !isEarlier {
			require.NotRegexp(t, `^(audit|usage-|verifications|agent-tokens|names/(created|imported))`, key)
		}
	}

	startNodes(nodes[1])
	for _, call := range calls {
		network.waitUntil(call)
	}
	page, err := admin.ReadAuditLog(ctx, adminapi.AuditQuery{Holder: "token:" + owner.ID}, "", 100)
	require.NoError(t, err)
	require.Len(t, page.Records, 2, "the records of the fork have waited on their node")
}
