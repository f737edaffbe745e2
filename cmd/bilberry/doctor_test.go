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
