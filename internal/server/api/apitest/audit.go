package apitest

import (
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
)

//revive:disable:exported Fakes are described by their interfaces, and helpers by their names.

// ListLogReplicas returns none, so the second copy of an audit record goes to the store.
func (n *Node) ListLogReplicas() []string { return nil }

func (n *Node) MayStoreRecords() bool { return true }

// GetStoreRefusal implements audit.Node.
func (n *Node) GetStoreRefusal() error { return nil }

func (n *Node) FindCutoff(age time.Duration) chain.Time { return chain.TimeOf(time.Now().Add(-age)) }

func (n *Node) CreateStaffToken(name string, role adminapi.Role) adminapi.StaffToken {
	token, err := n.Admin.CreateStaffToken(n.Cluster.T.Context(), adminapi.StaffTokenRequest{Name: name, Role: role, ExpiresIn: "1h"})
	require.NoError(n.Cluster.T, err)
	return token
}
