// Package formatgate tells writers which format every node of the cluster reads.
package formatgate

import "sync/atomic"

// Formats are not the version bytes of objects: version 129 belongs to format 1.
const (
	// MinPeerFormat is the lowest format of a release beside which this one runs.
	MinPeerFormat = 4
	// RecordFormat adds the cluster record, and every other stored field and peer call that format 4 lacks.
	RecordFormat = 5
	// EvidenceFormat adds every stored field and peer call that format 5 lacks.
	EvidenceFormat = 6
	// CurrentFormat is the highest format that this release reads and writes.
	CurrentFormat = EvidenceFormat
)

// Gate allows MinPeerFormat, and each format that it has been opened for. It is safe for concurrent use.
type Gate struct{ format atomic.Int64 }

// Open allows writes in CurrentFormat.
func (g *Gate) Open() { g.OpenFor(CurrentFormat) }

// OpenFor allows writes in format and in every lower one.
func (g *Gate) OpenFor(format int) {
	for previous := g.format.Load(); previous < int64(format); previous = g.format.Load() {
		g.format.CompareAndSwap(previous, int64(format))
	}
}

// GetFormat returns the highest format that may be written. A nil Gate has no cluster to wait for, and allows all.
func (g *Gate) GetFormat() int {
	if g == nil {
		return CurrentFormat
	}
	return max(int(g.format.Load()), MinPeerFormat)
}

// Allows reports whether format may be written.
func (g *Gate) Allows(format int) bool { return format <= g.GetFormat() }
