package rebalance

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
)

const (
	diskBytes          = 100e9
	busyBytesPerSecond = 2 << 20
)

type modelNode struct {
	tenants     []Tenant
	syncLatency time.Duration
	state       State
}

// model is a fleet in which a moved tenant may move again at once, so only Plan prevents oscillation.
type model struct {
	t            *testing.T
	nodes        []*modelNode
	isStoreDown  bool
	movedTenants map[chain.TenantID]bool
}

func newModel(t *testing.T, tenantCounts ...int) *model {
	m := &model{t: t, movedTenants: map[chain.TenantID]bool{}}
	for _, count := range tenantCounts {
		node := &modelNode{syncLatency: time.Millisecond}
		for range count {
			node.tenants = append(node.tenants, Tenant{ID: chain.NewTenantID(), SizeBytes: 30e6, IsMovable: true})
		}
		m.nodes = append(m.nodes, node)
	}
	return m
}

func (n *modelNode) getUsage() Usage {
	usage := Usage{FreeBytes: diskBytes, SyncLatency: n.syncLatency, IsDiskSlow: n.state.IsDiskSlow()}
	for _, tenant := range n.tenants {
		usage.addTenant(tenant, 1)
	}
	return usage
}

// runRounds lets every node decide on the usages at the start of each round, and returns the number of moves.
func (m *model) runRounds(roundCount int) (moveCount int) {
	for roundIndex := range roundCount {
		var all []Target
		for index, node := range m.nodes {
			all = append(all, Target{fmt.Sprint(index), node.getUsage()})
		}
		for index, node := range m.nodes {
			others := slices.Concat(all[index+1:], all[:index])
			first := 4 * roundIndex % len(others)
			var targets []Target
			for offset, target := range slices.Concat(others[first:], others[:first]) {
				if offset < 4 || target.Node == node.state.Target {
					targets = append(targets, target)
				}
			}
			var moves []Move
			moves, node.state = Plan(node.state, Observation{node.getUsage(), node.tenants, targets, !m.isStoreDown})
			require.LessOrEqual(m.t, len(moves), maxMovesPerRound)
			for _, move := range moves {
				target := m.nodes[slices.IndexFunc(all, func(target Target) bool { return target.Node == move.Node })]
				moved := slices.IndexFunc(node.tenants, func(tenant Tenant) bool { return tenant.ID == move.Tenant })
				target.tenants = append(target.tenants, node.tenants[moved])
				node.tenants = slices.Delete(node.tenants, moved, moved+1)
				m.movedTenants[move.Tenant] = true
			}
			moveCount += len(moves)
		}
	}
	return moveCount
}

func TestEmptyNodeIsFilledAfterThreeRoundsAndThenLeftAlone(t *testing.T) {
	m := newModel(t, 75, 75, 0)
	assert.Zero(t, m.runRounds(minRoundCount-1))
	moveCount := m.runRounds(20)
	assert.Len(t, m.nodes[2].tenants, moveCount)
	assert.InDelta(t, 50, moveCount, 5)
	assert.Zero(t, m.runRounds(100))
}

func TestImbalanceBetweenTheThresholdsStartsNoMove(t *testing.T) {
	assert.Zero(t, newModel(t, 56, 42, 50).runRounds(100))
	assert.Zero(t, newModel(t, 7, 0, 0).runRounds(100))
}

func TestSkewedFleetSettles(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	counts := make([]int, 60)
	for index := range 40 {
		counts[index] = 50 + random.IntN(50)
	}
	m := newModel(t, counts...)
	for _, node := range m.nodes {
		for index := range node.tenants {
			if random.IntN(100) == 0 {
				node.tenants[index].BytesPerSecond = busyBytesPerSecond
			}
		}
	}
	moveCount := m.runRounds(100)
	t.Logf("%d moves of %d tenants", moveCount, len(m.movedTenants))
	assert.Less(t, moveCount, len(m.movedTenants)*5/4, "few tenants move twice")
	assert.Zero(t, m.runRounds(100))
	var loads []float64
	for _, node := range m.nodes {
		loads = append(loads, node.getUsage().Load)
	}
	assert.Less(t, slices.Max(loads), 1.5*slices.Min(loads))
}

func TestSingleNewNodeOfALargeFleetIsFilled(t *testing.T) {
	m := newModel(t, append(slices.Repeat([]int{50}, 99), 0)...)
	assert.Less(t, m.runRounds(30), 60, "the node must not be overfilled and then emptied")
	assert.InDelta(t, 45, len(m.nodes[99].tenants), 10)
}

func TestOnlyBusyTenantStaysButOneOfTwoMoves(t *testing.T) {
	for busyCount := 1; busyCount <= 2; busyCount++ {
		m := newModel(t, 50, 0, 0)
		for index := range busyCount {
			m.nodes[0].tenants[index].BytesPerSecond = busyBytesPerSecond
		}
		require.Positive(t, m.runRounds(50))
		assert.Len(t, slices.DeleteFunc(m.nodes[0].tenants, func(tenant Tenant) bool { return tenant.BytesPerSecond == 0 }), 1)
	}
}

func TestSlowDiskIsEmptiedExceptForOverloadingAndPlacedTenants(t *testing.T) {
	m := newModel(t, 56, 56, 56)
	slow := m.nodes[0]
	slow.syncLatency = 250 * time.Millisecond
	slow.tenants[0].BytesPerSecond = overloadBytesPerSecond
	slow.tenants[1].RequestCount = 200
	slow.tenants[2].IsMovable = false
	slow.tenants[3].RequestCount, slow.tenants[3].CommitsPerSecond = 500, 2000 // It only waits for the disk.
	expected := slices.Clone(slow.tenants[:3])
	m.runRounds(20)
	assert.Equal(t, expected, slow.tenants)

	slow.syncLatency, slow.tenants = time.Millisecond, nil
	assert.Zero(t, m.runRounds(slowRoundCount-10))
	assert.Positive(t, m.runRounds(20))
}

func TestEquallySlowDisksAndShortStallsMoveNothing(t *testing.T) {
	m := newModel(t, 50, 50)
	for range 20 {
		m.nodes[0].syncLatency = time.Second
		assert.Zero(t, m.runRounds(minRoundCount-1))
		m.nodes[0].syncLatency = time.Millisecond
		assert.Zero(t, m.runRounds(1))
	}
	m.nodes[0].syncLatency, m.nodes[1].syncLatency = 100*time.Millisecond, 60*time.Millisecond
	assert.Zero(t, m.runRounds(100))
}

func TestFullDiskShedsLargeTenantsThatFit(t *testing.T) {
	m := newModel(t, 10, 10)
	for index, sizeBytes := range []int64{60e9, 20e9, 10e9} {
		m.nodes[0].tenants[index].SizeBytes = sizeBytes
	}
	m.nodes[1].tenants[0].SizeBytes = 30e9
	assert.Equal(t, 1, m.runRounds(100))
	assert.EqualValues(t, 20e9, m.nodes[1].tenants[10].SizeBytes)
}

func TestStandbyIsThePreferredTarget(t *testing.T) {
	m := newModel(t, 1, 0, 5)
	m.nodes[0].syncLatency, m.nodes[0].tenants[0].Standby = time.Second, "2"
	m.runRounds(minRoundCount)
	assert.Len(t, m.nodes[2].tenants, 6)
}

func TestNothingMovesUntilTheStoreHasBeenHealthyForThreeRounds(t *testing.T) {
	m := newModel(t, 100, 0)
	require.Positive(t, m.runRounds(minRoundCount))
	m.isStoreDown = true
	assert.Zero(t, m.runRounds(10))
	m.isStoreDown = false
	assert.Zero(t, m.runRounds(minRoundCount-1))
	assert.Positive(t, m.runRounds(1))
}
