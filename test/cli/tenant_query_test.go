package cli_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

func TestTenantListSearchesSortsAndFilters(t *testing.T) {
	s, _ := startShop(t)
	for _, name := range []string{"Workshop", "other"} {
		s.run("tenant", "create", name)
	}
	assert.Regexp(t, `^NAME +OWNER +SIZE +LAG +PROTECTED\nWorkshop .*\nshop .*\n$`, s.run("tenant", "list", "--search", "SHOP"))
	largest := runJSON[adminapi.TenantList](s, "tenant", "list", "--sort", "size", "--limit", "1").Tenants
	require.Len(t, largest, 1)
	assert.Equal(t, "shop", largest[0].Name)
	for _, entry := range runJSON[adminapi.TenantList](s, "tenant", "list", "--node", largest[0].Owner).Tenants {
		assert.Equal(t, largest[0].Owner, entry.Owner)
	}
	assert.Empty(t, runJSON[adminapi.TenantList](s, "tenant", "list", "--state", "fork").Tenants)
}
