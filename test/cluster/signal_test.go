package cluster_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

func TestNodeIgnoresSIGHUP(t *testing.T) {
	f := startFixture(t, 1, nil)
	require.NoError(t, f.Nodes[0].Signal(syscall.SIGHUP))
	_, err := f.admin.CreateTenant(t.Context(), "shop", adminapi.CreateRequest{})
	require.NoError(t, err)
	require.True(t, f.Nodes[0].IsRunning())
}
