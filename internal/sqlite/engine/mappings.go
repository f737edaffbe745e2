package engine

import "bilberry.dev/bilberry/internal/base/resource"

// The Go runtime ends the process if it cannot map memory. On a machine with much memory, the
// connections would reach vm.max_map_count before their memory limit, so they have a budget for both.

// connectionMappings counts a heap's parts below and above the stack's guard, that guard, and the reserved remainder.
const connectionMappings = 4

// LimitMappings makes connections in use reserve from mappings, and bounds the
// idle ones to maxIdleMappings unless that is zero. It must precede the first use of b, and returns b.
func (b *HeapBudget) LimitMappings(mappings *resource.Pool, maxIdleMappings int64) *HeapBudget {
	if b.mappings = mappings; maxIdleMappings > 0 {
		b.minIdleCharge = b.maxIdleBytes / max(1, maxIdleMappings/connectionMappings)
	}
	return b
}

// getIdleCharge returns what c counts against maxIdleBytes. Its minimum bounds the number of idle connections.
func (b *HeapBudget) getIdleCharge(c *connection) int64 { return max(c.idleBytes, b.minIdleCharge) }
