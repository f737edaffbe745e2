package rebalance

import (
	"fmt"
	"testing"
	"time"

	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

func TestNodeThatCannotServeItsRequestsMovesTenantsToIdleNodes(t *testing.T) {
	m := newModel(t, 500, 500, 500)
	for index := range m.nodes[0].tenants {
		// A node that is short of CPU has waiting requests for every tenant, and few commits.
		m.nodes[0].tenants[index].RequestCount, m.nodes[0].tenants[index].CommitsPerSecond = 6, 0.1
	}
	var violation error
	if m.runRounds(int(3*time.Minute/Interval)) == 0 {
		violation = fmt.Errorf("the node keeps all %d tenants", len(m.nodes[0].tenants))
	}
	knownbug.ExpectFailure(t, "v38", "keeps all 500 tenants", violation)
}

func TestEmptyNodeOfADenseFleetIsFilledInTenMinutes(t *testing.T) {
	const tenantCount, minFilledCount = 2500, 2 * 2500 / 3 * 3 / 4
	m := newModel(t, tenantCount, tenantCount, 0)
	m.runRounds(int(10 * time.Minute / Interval))
	var violation error
	if filledCount := len(m.nodes[2].tenants); filledCount < minFilledCount {
		violation = fmt.Errorf("the node has %d tenants, expected at least %d", filledCount, minFilledCount)
	}
	knownbug.ExpectFailure(t, "v52", `the node has 4\d\d tenants`, violation)
}
