package lastcopy

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
)

// point is the state of a tenant after a transaction.
type point struct {
	tenant chain.TenantID
	txid   chain.Txid
}

// edge states that intact bytes turn the database at from into that at to.
// A whole database needs no earlier state, and its from is the zero point.
type edge struct {
	from, to point
	// isFinal is set if no other edge continues the result.
	isFinal bool
}

// graph holds what a set of copies can produce.
type graph map[edge]struct{}

func (g graph) addEdge(from, to point) { g[edge{from: from, to: to}] = struct{}{} }

func (g graph) addDatabase(at point) { g[edge{to: at}] = struct{}{} }

func (g graph) addTransaction(at point) { g.addEdge(point{at.tenant, at.txid - 1}, at) }

// listTargetsOutside returns the targets of the edges that other lacks.
func (g graph) listTargetsOutside(other graph) (targets []point) {
	for current := range g {
		if _, isShared := other[current]; !isShared {
			targets = append(targets, current.to)
		}
	}
	return targets
}

func (g graph) findReconstructible() map[point]bool {
	outgoing := make(map[point][]edge, len(g))
	for current := range g {
		outgoing[current.from] = append(outgoing[current.from], current)
	}
	reached := make(map[point]bool, len(g))
	for queue := outgoing[point{}]; len(queue) > 0; queue = queue[1:] {
		next := queue[0]
		if reached[next.to] = true; !next.isFinal {
			queue = append(queue, outgoing[next.to]...)
			delete(outgoing, next.to)
		}
	}
	return reached
}

// listLostPoints returns, in order, the points of before that after lacks.
func listLostPoints(before, after map[point]bool) (lost []point) {
	for candidate := range before {
		if !after[candidate] {
			lost = append(lost, candidate)
		}
	}
	slices.SortFunc(lost, func(a, b point) int {
		return cmp.Or(slices.Compare(a.tenant[:], b.tenant[:]), cmp.Compare(a.txid, b.txid))
	})
	return lost
}

// formatPoints describes sorted points as ranges of txids.
func formatPoints(points []point) string {
	var ranges []string
	for len(points) > 0 {
		first, count := points[0], 1
		for count < len(points) && points[count] == (point{first.tenant, first.txid + chain.Txid(count)}) {
			count++
		}
		ranges = append(ranges, fmt.Sprintf("txids %d to %d of tenant %s", first.txid, points[count-1].txid, first.tenant))
		points = points[count:]
	}
	return strings.Join(ranges, ", ")
}
