package timerecord

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/register"
)

func TestAuditCopiesTheFallbackAndReportsNoDamage(t *testing.T) {
	store, tenant := memstore.New(), chain.TenantID{1}
	ranges := []clock.UncertainRange{{First: 100, Last: 200, Offset: time.Minute}}
	require.NoError(t, addToFallback(t.Context(), store, tenant, ranges))
	_, healed, err := HealRecord(t.Context(), store, tenant, ranges...)
	require.NoError(t, err)
	require.NoError(t, healed)
	stored, err := readRecord(t.Context(), store, tenant, register.Read)
	require.NoError(t, err)
	require.Equal(t, ranges, stored.valueRanges)
	require.Equal(t, ranges, stored.witness.ranges)
}

func TestRangeThatTheFallbackHasStillReplacesItsProvisionalVersion(t *testing.T) {
	store, tenant := memstore.New(), chain.TenantID{1}
	require.NoError(t, AddRanges(t.Context(), store, tenant, []clock.UncertainRange{{First: 100, Last: 200, Offset: time.Minute}}))
	final := []clock.UncertainRange{{First: 100, Last: 150, Offset: time.Minute, Until: 150}}
	require.NoError(t, addToFallback(t.Context(), store, tenant, final))
	require.NoError(t, AddRanges(t.Context(), store, tenant, final))
	ranges, err := ReadRanges(t.Context(), store, tenant)
	require.NoError(t, err)
	require.Equal(t, final, ranges)
}
