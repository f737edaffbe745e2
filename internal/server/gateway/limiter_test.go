package gateway

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
)

func TestLimiterEnforcesTheNodeLimitAndRemovesIdleTenants(t *testing.T) {
	requests := newLimiter("requests", 3, 2, func(Scope) bool { return false })
	first, err := requests.Reserve(Scope{Name: "first"}, 2)
	require.NoError(t, err)
	require.Equal(t, failure.RateLimited, failure.CodeOf(getError(requests.Reserve(Scope{Name: "second"}, 2))))
	first.Release()
	assert.Empty(t, requests.tenantUsage)
	require.NoError(t, getError(requests.Reserve(Scope{Name: "second"}, 2)))
}

func getError[Result any](_ Result, err error) error { return err }
