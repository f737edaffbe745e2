package fork

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/format/manifest"
)

func newBase(ancestorCount int) Base {
	source := &manifest.Manifest{Tenant: chain.NewTenantID(), Name: "shop", PageSize: 4096}
	source.Generations = []manifest.Generation{{ID: "first"}}
	if ancestorCount > 0 {
		first := &source.Generations[0]
		first.IsShared, first.Parent = true, &manifest.Parent{Tenant: chain.NewTenantID()}
		first.Ancestors = make([]chain.TenantID, ancestorCount-1)
	}
	return Base{Manifest: source, Parent: manifest.Parent{Tenant: source.Tenant, TenantName: source.Name, Generation: "first"}}
}

func TestOnlyShortLivedShallowForksShareObjects(t *testing.T) {
	for label, scenario := range map[string]struct {
		lifetime      time.Duration
		ancestorCount int
		isShared      bool
	}{
		"permanent":        {0, 0, false},
		"longest lifetime": {maxSharedLifetime, 0, true},
		"longer lifetime":  {maxSharedLifetime + time.Second, 0, false},
		"greatest depth":   {time.Hour, maxSharedDepth - 1, true},
		"greater depth":    {time.Hour, maxSharedDepth, false},
	} {
		plan, err := new(Service).newPlan(Request{Lifetime: scenario.lifetime}, newBase(scenario.ancestorCount), time.Hour)
		require.NoError(t, err, label)
		var request backup.CreateRequest
		plan.DescribeFork(&request)
		require.Equal(t, scenario.isShared, request.IsShared, label)
		require.Equal(t, "shop", request.Origin.TenantName, label)
	}
}

func TestPinLimitRefusesOnlySharedForks(t *testing.T) {
	base := newBase(0)
	base.PinCount = maxPinCount
	_, err := new(Service).newPlan(Request{Lifetime: time.Hour}, base, time.Hour)
	require.Equal(t, failure.Conflict, failure.CodeOf(err))
	_, err = new(Service).newPlan(Request{}, base, time.Hour)
	require.NoError(t, err)
}

func TestOnlyAnExpiredPointEndsAnInterruptedFork(t *testing.T) {
	result, _ := ClassifyPin(failure.Errorf(failure.PointExpired, "expired"), "copy")
	require.Equal(t, lifecycle.SourceLost, result.Kind)
	result, err := ClassifyPin(failure.Errorf(failure.Unavailable, "no owner"), "copy")
	require.Equal(t, lifecycle.Failed, result.Kind)
	require.Equal(t, failure.OutcomeUnknown, failure.CodeOf(err))
}
