package invariant

import "bilberry.dev/bilberry/internal/tools/simulation/lastcopy"

// RecordFailedSync must be called when a fault fails an fsync of the file at filePath.
func (m *Monitor) RecordFailedSync(node, filePath string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.failedSyncs[location{node, filePath}] = true
}

// checkRepeatedSync checks that the first fsync of a log file after a failed one stores every readable commit.
// The kernel has marked their pages as clean, so that needs another write.
func (m *Monitor) checkRepeatedSync(node, filePath string) {
	if !m.failedSyncs[location{node, filePath}] {
		return
	}
	delete(m.failedSyncs, location{node, filePath})
	disk := m.options.GetDisk(node)
	readable, _ := lastcopy.ListLogPositions(disk.Clone().NewProcess(nil), filePath)
	durable, _ := lastcopy.ListLogPositions(disk.CloneSynced().NewProcess(nil), filePath)
	if len(durable) < len(readable) {
		m.report("failed_fsync_trusted", "%s fsyncs %s again, which stores only %d of its %d commits",
			node, filePath, len(durable), len(readable))
	}
}
