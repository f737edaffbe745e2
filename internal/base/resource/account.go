// Package resource is the account of a node's CPU, memory, connections, file descriptors and disk space.
// Work reserves an amount from a Pool before it uses the resource, and is refused if its owner's share is exhausted.
package resource

import (
	"cmp"

	"bilberry.dev/bilberry/internal/base/failure"
)

// Account has one Pool for each resource of a node. The zero Account limits nothing.
type Account struct {
	// Machine is what the pools' capacities are derived from.
	Machine Capacities

	CPU, Memory, Connections, Descriptors *Pool
	// Mappings is for the SQLite connections in use, and IdleMappings for the others. The Go runtime has the rest.
	Mappings     *Pool
	IdleMappings int64
	// Disk is nil until the node sets it to a metered pool of its data directory.
	Disk *Pool
}

const (
	// Inbound connections get half of the descriptors. Files and outbound connections get the other half.
	connectionDivisor = 2
	// connectionMemoryBytes limits the connections so that their buffers and stacks use a small part of the memory.
	connectionMemoryBytes = 256 << 10
)

// NewAccount returns the account of a node that runs on machine.
func NewAccount(machine Capacities) Account {
	connectionCount := min(machine.Descriptors/connectionDivisor, machine.MemoryBytes/connectionMemoryBytes)
	mappingEighth := cmp.Or(machine.Mappings, fallbackMappings) / 8
	return Account{
		Machine:      machine,
		CPU:          NewPool(CPU, machine.CPUs),
		Memory:       NewPool(Memory, machine.PlanMemory().RequestBytes),
		Connections:  NewPool(Connections, connectionCount),
		Descriptors:  NewPool(Descriptors, machine.Descriptors-connectionCount),
		Mappings:     NewPool(Mappings, 5*mappingEighth),
		IdleMappings: 2 * mappingEighth,
	}
}

// ListUsage returns the state of every pool.
func (a Account) ListUsage() []Usage {
	var usages []Usage
	for _, pool := range []*Pool{a.CPU, a.Memory, a.Connections, a.Descriptors, a.Mappings, a.Disk} {
		if pool != nil {
			usages = append(usages, pool.GetUsage())
		}
	}
	return usages
}

// Kind describes a resource.
type Kind struct {
	// Name and Unit appear in errors, and Name is the label of metrics.
	Name, Unit string
	// Code is the code of a refusal.
	Code failure.Code
	// ShareRatio bounds an owner's total to this multiple of what remains free.
	// At 1, the only owner gets half of the capacity, and at 3 it gets three quarters.
	ShareRatio int64
	// IsLasting keeps small owners out of the headroom at Normal priority, since they would use it up for good.
	IsLasting bool
}

// The resources of a node.
var (
	CPU         = Kind{Name: "cpu", Unit: "cores", Code: failure.RateLimited, ShareRatio: 1}
	Memory      = Kind{Name: "memory", Unit: "bytes", Code: failure.RateLimited, ShareRatio: 1}
	Connections = Kind{Name: "connections", Unit: "connections", Code: failure.RateLimited, ShareRatio: 1}
	Descriptors = Kind{Name: "descriptors", Unit: "descriptors", Code: failure.RateLimited, ShareRatio: 1}
	Mappings    = Kind{Name: "mappings", Unit: "memory mappings", Code: failure.RateLimited, ShareRatio: 1}
	Disk        = Kind{Name: "disk", Unit: "bytes", Code: failure.BacklogFull, ShareRatio: 15, IsLasting: true}
)
