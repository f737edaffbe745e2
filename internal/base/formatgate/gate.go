// Package formatgate tells writers whether every node of the cluster reads the current format.
package formatgate

import "sync/atomic"

// CurrentFormat is the highest format that this release reads and writes. It is not the version
// byte of an object: version 129 belongs to format 1.
const CurrentFormat = 2

// Gate starts closed, opens once, and never closes. It is safe for concurrent use.
type Gate struct {
	isOpen atomic.Bool
}

// Open allows writes in CurrentFormat.
func (g *Gate) Open() { g.isOpen.Store(true) }

// IsOpen reports whether CurrentFormat may be written. A nil Gate has no cluster to wait for, and is open.
func (g *Gate) IsOpen() bool { return g == nil || g.isOpen.Load() }
