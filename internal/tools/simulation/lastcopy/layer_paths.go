package lastcopy

import (
	"maps"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/segment"
)

// layerPaths finds the points that a restore reaches through a damaged layer, since it reads no damaged block.
type layerPaths struct {
	objects bucket
	// layers and steps are by the point that they start from.
	layers map[point][]segment.Ref
	steps  map[point][]step
	// damagedStarts has the point before each damaged layer.
	damagedStarts []point
}

// step leads to a point without a layer: it is a generation's link to its parent, or intact transactions in txid order.
type step struct {
	to        point
	pageCount uint32
}

func newLayerPaths(objects bucket) *layerPaths {
	return &layerPaths{objects: objects, layers: map[point][]segment.Ref{}, steps: map[point][]step{}}
}

func (p *layerPaths) addStep(from point, tenant chain.TenantID, to chain.Position) {
	p.steps[from] = append(p.steps[from], step{point{tenant, to.Txid}, to.PageCount})
}

func (p *layerPaths) addSegment(tenant chain.TenantID, ref segment.Ref) {
	start, isIntact := point{tenant, ref.FirstTxid - 1}, hasIntactHistory(p.objects, ref)
	switch {
	case ref.IsLayer():
		if p.layers[start] = append(p.layers[start], ref); !isIntact {
			p.damagedStarts = append(p.damagedStarts, start)
		}
	case isIntact:
		p.addStep(start, tenant, ref.Last)
	}
}

func (p *layerPaths) addEdges(copies graph) {
	for _, start := range p.damagedStarts {
		walk := layerWalk{layerPaths: p, copies: copies, start: start, visited: map[point]bool{}}
		walk.followLayers(start, lostPages{})
	}
}

// layerWalk adds the edges from start, which precedes a damaged layer.
type layerWalk struct {
	*layerPaths
	copies  graph
	start   point
	visited map[point]bool
}

func (w layerWalk) followLayers(from point, lost lostPages) {
	for _, ref := range w.layers[from] {
		content := readLayer(w.objects, ref)
		for txid := ref.FirstTxid; content != nil && txid <= ref.Last.Txid; txid++ {
			at, lostAtTxid := point{from.tenant, txid}, content.advancePages(lost, txid)
			pageCount, hasPosition := content.pageCounts[txid]
			if txid == ref.Last.Txid {
				pageCount = ref.Last.PageCount
			}
			if hasPosition || txid == ref.Last.Txid {
				// A later transaction has an image of each page that it adds.
				maps.DeleteFunc(lostAtTxid, func(page, _ uint32) bool { return page > pageCount })
			}
			if !hasPosition || !w.addEdge(at, pageCount, lostAtTxid) {
				w.followPaths(at, lostAtTxid)
			}
		}
	}
}

func (w layerWalk) followPaths(from point, lost lostPages) {
	if w.visited[from] {
		return
	}
	w.visited[from] = true
	for _, next := range w.steps[from] {
		if !w.addEdge(next.to, next.pageCount, lost) {
			w.followPaths(next.to, lost)
		}
	}
	w.followLayers(from, lost)
}

// addEdge does nothing if at has a lost page. It reports whether the graph's other edges continue from at.
func (w layerWalk) addEdge(at point, pageCount uint32, lost lostPages) (isContinued bool) {
	if !lost.preventsRestore(pageCount) {
		// After a truncation outside layers, the restore of a later point reads the damaged block of a truncated page that has grown again.
		w.copies[edge{from: w.start, to: at, isFinal: len(lost) > 0}] = struct{}{}
	}
	return len(lost) == 0
}
