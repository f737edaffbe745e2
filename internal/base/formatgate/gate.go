// Package formatgate tells writers which format every node of the cluster reads.
package formatgate

import "sync/atomic"

// Formats are not the version bytes of objects: version 129 belongs to format 1.
const (
	// MinPeerFormat is the lowest format of a release beside which this one runs.
	MinPeerFormat = 4
	// RecordFormat adds the cluster record, and every other stored field and peer call that format 4 lacks.
	RecordFormat = 5
	// CurrentFormat is the highest format that this release reads and writes.
	CurrentFormat = RecordFormat
)

// Gate allows MinPeerFormat, and CurrentFormat once it is open. It is safe for concurrent use.
type Gate struct{ isOpen atomic.Bool }

// Open allows writes in CurrentFormat.
func (g *Gate) Open() { g.isOpen.Store(true) }

// OpenFor allows writes in format and in every lower one.
func (g *Gate) OpenFor(format int) {
	if format >= CurrentFormat {
		g.Open()
	}
}

// Allows reports whether format may be written. A nil Gate has no cluster to wait for, and allows all.
func (g *Gate) Allows(format int) bool { return format <= MinPeerFormat || g == nil || g.isOpen.Load() }
