package workload

import "math"

const countsPerBlock = 4096

// EventCounts holds how often each sequence number occurs, up to 255. Consecutive numbers take a byte each.
type EventCounts map[uint64]*[countsPerBlock]uint8

// AddEvents counts one occurrence for each of sequences, and returns c.
func (c EventCounts) AddEvents(sequences ...int64) EventCounts {
	for _, sequence := range sequences {
		key := uint64(sequence) / countsPerBlock
		if c[key] == nil {
			c[key] = new([countsPerBlock]uint8)
		}
		c[key][uint64(sequence)%countsPerBlock] = uint8(min(c.GetCount(sequence)+1, math.MaxUint8))
	}
	return c
}

// GetCount returns how often sequence occurs.
func (c EventCounts) GetCount(sequence int64) int {
	if block := c[uint64(sequence)/countsPerBlock]; block != nil {
		return int(block[uint64(sequence)%countsPerBlock])
	}
	return 0
}
