package listing

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

func TestPagesBySizeHoldATenantThatGrowsBetweenThem(t *testing.T) {
	const tenantCount = 10
	fleet, query := newTestFleet(t, 1, tenantCount, func(int) int { return 0 }), adminapi.TenantQuery{Sort: "size"}
	first, err := fleet.service.FindTenants(t.Context(), query, "", 1)
	require.NoError(t, err)
	unlisted := slices.IndexFunc(fleet.entries, func(entry adminapi.TenantEntry) bool { return entry.Name != first.Tenants[0].Name })
	fleet.entries[unlisted].SizeBytes = 2 * first.Tenants[0].SizeBytes // The fake tenant shares these measures.
	rest, err := fleet.service.FindTenants(t.Context(), query, first.NextCursor, MaxLimit)
	require.NoError(t, err)
	var violation error
	if 1+len(rest.Tenants) < tenantCount {
		violation = errors.New("no page has the tenant that has grown")
	}
	knownbug.ExpectFailure(t, "v27", "no page has the tenant", violation)
}
