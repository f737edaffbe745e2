package main

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

func TestDoctorFailsIfEveryNodeIsDraining(t *testing.T) {
	var node adminapi.FleetNode
	node.Health = adminapi.Health{Ready: true, StoreAvailable: true}
	assert.True(t, checkNodeHealth([]adminapi.FleetNode{node}).OK)
	node.Draining = true
	assert.False(t, checkNodeHealth([]adminapi.FleetNode{node}).OK)
}

func TestDoctorNamesEachWaitingTenantOnce(t *testing.T) {
	nodes := make([]adminapi.FleetNode, 2)
	nodes[0].Health.WaitingTenants, nodes[1].Health.WaitingTenants = []string{"shop"}, []string{"blog", "shop"}
	assert.Regexp(t, "\nwaiting tenants: blog, shop$", checkNodeHealth(nodes).Detail)
}

func TestFleetSummaryNamesATenantWithUnrestorableTxids(t *testing.T) {
	fleet := adminapi.Fleet{TenantCount: 3, IncompleteCount: 2, Incomplete: []string{"blog", "shop"}}
	assert.Contains(t, formatFleetSummary(fleet), "0 unprotected, 2 with unrestorable txids (first: blog)")
}
