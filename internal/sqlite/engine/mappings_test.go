package engine_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

func TestConnectionsOfOneOwnerLeaveMappingsForOthers(t *testing.T) {
	mappings := resource.NewPool(resource.Mappings, 160)
	budget := engine.NewHeapBudget(nil, math.MaxInt64).LimitMappings(mappings, 0)
	busy := enginetest.Open(t, enginetest.Options{HeapBudget: budget, Owner: "busy"})
	require.Equal(t, 20, openPinnedSessions(t, busy, false, pinConnection), "half of the mappings, at four each")
	executeAll(t, enginetest.Open(t, enginetest.Options{HeapBudget: budget, Owner: "quiet"}).OpenSession(t), "CREATE TABLE items(value)")
	busy.Database.Close()
	require.Zero(t, mappings.GetUsage().Reserved)
}

func TestConnectionWithoutMemoryKeepsNoMappings(t *testing.T) {
	mappings := resource.NewPool(resource.Mappings, 160)
	budget := engine.NewHeapBudget(resource.NewPool(resource.Memory, 1), math.MaxInt64).LimitMappings(mappings, 0)
	require.Zero(t, openPinnedSessions(t, enginetest.Open(t, enginetest.Options{HeapBudget: budget}), false, "SELECT 1"))
	require.Zero(t, mappings.GetUsage().Reserved)
}

func TestMappingsBoundTheIdleConnections(t *testing.T) {
	for _, sql := range []string{"SELECT 1", "PRAGMA foreign_keys=OFF"} {
		budget, initialBytes := engine.NewHeapBudget(nil, 1<<40).LimitMappings(nil, 20), engine.GetMappedHeapBytes()
		var connectionBytes int64
		for index := range 20 {
			executeAll(t, enginetest.Open(t, enginetest.Options{HeapBudget: budget}).OpenSession(t), sql)
			if index == 0 {
				connectionBytes = engine.GetMappedHeapBytes() - initialBytes
			}
		}
		require.Positive(t, connectionBytes)
		require.Equal(t, 5*connectionBytes, engine.GetMappedHeapBytes()-initialBytes, sql)
	}
}
