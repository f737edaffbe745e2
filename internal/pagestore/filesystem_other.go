//go:build !linux

package pagestore

// Preallocation and writeback pacing exist only on Linux. Correctness needs neither.

func (osFile) Allocate(_, _ int64) error { return nil }

func (osFile) StartWriteback() error { return nil }
