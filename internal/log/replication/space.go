package replication

import "bilberry.dev/bilberry/internal/log/logfile"

const (
	// A copy below 1/smallCopyDivisor of Options.DiskReserveBytes is never full, because that reserve is for it.
	smallCopyDivisor = 4
	// A larger one leaves 1/tenantSpaceDivisor of as much to the node's own tenants.
	tenantSpaceDivisor = 2
)

// isCopyFull reports whether a copy that must keep byteCount bytes of frames should not grow.
func (s *Service) isCopyFull(byteCount uint64) bool {
	if s.options.Disk == nil || byteCount < uint64(max(windowBytes, s.options.DiskReserveBytes/smallCopyDivisor)) {
		return false
	}
	usage := s.options.Disk.GetUsage()
	return usage.Capacity-usage.Reserved < logfile.MaxFileSize+s.options.DiskReserveBytes/tenantSpaceDivisor
}

// AreReplicasFull reports whether further frames would take disk space that a member's own tenants need.
func (l *Leader) AreReplicasFull() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.machine.AreReplicasFull()
}
