// Package formatgate tells writers which format every node of the cluster reads.
package formatgate

import "sync/atomic"

// Formats are not the version bytes of objects: version 129 belongs to format 1.
const (
	// LayerFormat is the first format that needs the gate.
	LayerFormat = 2
	// SafeguardFormat adds the fields and objects that detect outdated records and protect last copies.
	SafeguardFormat = 3
	// TimeCopyFormat adds the manifest's copy of the time record.
	TimeCopyFormat = 4
	// RecordFormat adds the cluster record, and every other stored field and peer call that format 4 lacks.
	RecordFormat = 5
	// MinPeerFormat is the lowest format of a release beside which this one runs.
	MinPeerFormat = 4
	// CurrentFormat is the highest format that this release reads and writes.
	CurrentFormat = RecordFormat
)

// Gate starts closed, and opens for ever higher formats. It is safe for concurrent use.
type Gate struct {
	isAllowed [CurrentFormat + 1]atomic.Bool
}

// Open allows writes in CurrentFormat.
func (g *Gate) Open() { g.OpenFor(CurrentFormat) }

// OpenFor allows writes in format and in every lower one.
func (g *Gate) OpenFor(format int) {
	for lower := LayerFormat; lower <= format; lower++ {
		g.isAllowed[lower].Store(true)
	}
}

// Allows reports whether format may be written. A nil Gate has no cluster to wait for, and allows all.
func (g *Gate) Allows(format int) bool { return g == nil || g.isAllowed[format].Load() }

// IsOpen reports whether LayerFormat may be written.
func (g *Gate) IsOpen() bool { return g.Allows(LayerFormat) }
