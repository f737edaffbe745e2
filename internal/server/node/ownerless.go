package node

import (
	"fmt"
	"maps"
	"slices"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

// addOwnerlessProblems adds the tenants that a failover could not claim. No node has loaded them, so no other figure counts them.
func (n *node) addOwnerlessProblems(health *adminapi.Health) {
	namesByNode := n.failover.ListDamagedTenants()
	for _, owner := range slices.Sorted(maps.Keys(namesByNode)) {
		health.WaitingTenants = append(health.WaitingTenants, namesByNode[owner]...)
		health.Problems = append(health.Problems, fmt.Sprintf("%d tenants of node %[2]s have no owner because their backups are damaged; "+
			"start that node on its disk, or if that is impossible, run: bilberry node accept-loss %[2]s --dry-run",
			len(namesByNode[owner]), owner))
	}
}
