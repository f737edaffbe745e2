// Package invariant checks the order of a node's own store requests and file calls. A safeguard that a node skips
// harms a client only if a fault hits one object within a short time, but its absence shows in every run.
//
//	unread_replacement    A segment, log file, retired database or pin goes only after its node has read what replaces it.
//	needed_data_released  No pin of a dependent fork is removed, and no chunk of a pending snapshot becomes garbage.
//	seal_overrun          No pack states that its writer has stored the slot of a seal.
//	closed_time_reopened  A new ownership starts at or above every backup_time that a client has seen.
//	epoch_without_copies  An epoch opens only once its owner and each replica have a copy of its log.
//	failed_fsync_trusted  A log file is written again before it is fsynced after a failure.
//	retired_copy_deleted  A retired database stays while the tenant's owner lacks pages.
//	stale_copy_continued  An owner's files that were rolled back do not become a standby, which is overwritten.
package invariant

import (
	"fmt"
	"path"
	"strings"
	"sync"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
)

// Options connects a Monitor to a simulation. The functions must not block.
type Options struct {
	DataDirectory string
	GetDisk       func(node string) *memfs.Disk
	// GetFaults returns the history without its calls.
	GetFaults func() history.History
	Report    func(history.Violation)
}

// Process is one run of a node.
type Process struct {
	Node   string
	Number int
}

// Monitor follows one simulation. It is safe for concurrent use. Its keys are relative to the store's prefix.
type Monitor struct {
	options Options

	mutex sync.Mutex
	// manifests holds the last one that overwrote another.
	manifests   map[chain.TenantID]*manifest.Manifest
	closedTimes map[chain.TenantID]chain.Time
	epochs      map[chain.StreamID]uint64
	// seals holds the sequence of the seal of each epoch that has one.
	seals map[streamEpoch]uint64
	// failedSyncs has the files whose last fsync has failed.
	failedSyncs map[location]bool
	evidence
	localCopies
}

// New returns a Monitor for a simulation that has not started.
func New(options Options) *Monitor {
	return &Monitor{
		options: options, manifests: map[chain.TenantID]*manifest.Manifest{},
		closedTimes: map[chain.TenantID]chain.Time{}, epochs: map[chain.StreamID]uint64{},
		seals: map[streamEpoch]uint64{}, failedSyncs: map[location]bool{},
		evidence: newEvidence(), localCopies: newLocalCopies(),
	}
}

func (m *Monitor) report(kind, format string, arguments ...any) {
	m.options.Report(history.Violation{Kind: kind, Detail: fmt.Sprintf(format, arguments...)})
}

// BeforeManifestWrite must be called before node overwrites a copy of a manifest with next.
func (m *Monitor) BeforeManifestWrite(node string, next *manifest.Manifest) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// After the loss of both copies, a write may be an earlier version or a fence.
	if previous := m.manifests[next.Tenant]; previous != nil && !m.hasLostRecord(next.Tenant.KeyPrefix()) {
		m.checkReleasedPins(node, previous, next)
		m.checkNewGarbage(node, previous, next)
		m.checkClosedTime(node, previous, next)
	}
	m.recordArchival(m.manifests[next.Tenant], next)
	m.manifests[next.Tenant] = next
	m.recordReferences(next)
}

// BeforeFileCall must be called just before each call with which process changes its disk.
func (m *Monitor) BeforeFileCall(process Process, call memfs.Call) {
	if call.Operation == memfs.Write {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isRename, isRemoval, name := call.Operation == memfs.Rename, call.Operation == memfs.Remove, path.Base(call.Path)
	switch {
	case call.Operation == memfs.Sync:
		m.checkRepeatedSync(process.Node, call.Path)
	case isRename && m.isInDirectory(call.NewPath, "retired"):
		m.recordRetirement(process.Node, call.Path, call.NewPath)
	case isRename && path.Base(call.NewPath) == hashFileName:
		m.installers[location{process.Node, path.Dir(call.NewPath)}] = process
	case isRemoval && m.isInDirectory(call.Path, "log"):
		m.checkRemovedLog(process, call.Path)
	case isRemoval && name == pagestore.DatabaseFileName:
		m.checkOwnerIsHydrated(process.Node, path.Dir(call.Path))
		m.checkDatabaseIsProved(process.Node, path.Dir(call.Path))
	case isRemoval && name == sparseFileName:
		m.recordHydration(location{process.Node, path.Dir(call.Path)})
	case call.Operation == memfs.Create && name == standbyMarker:
		m.checkNewStandby(process, path.Dir(call.Path))
	}
}

func (m *Monitor) isInDirectory(filePath, directory string) bool {
	return strings.HasPrefix(filePath, path.Join(m.options.DataDirectory, directory)+"/")
}

func (m *Monitor) pathExists(node, filePath string) bool {
	_, err := m.options.GetDisk(node).NewProcess(nil).Stat(filePath)
	return err == nil
}

// hasLostRecord reports whether a fault has destroyed or rolled back both copies of a record below keyPrefix.
func (m *Monitor) hasLostRecord(keyPrefix string) bool {
	for _, damage := range m.options.GetFaults().Damages {
		if damage.Kind == history.BothRecordCopies && strings.HasPrefix(damage.Key, keyPrefix) {
			return true
		}
	}
	return false
}

func (m *Monitor) hasDiskFault(node string, kind history.DiskFaultKind) bool {
	for _, fault := range m.options.GetFaults().DiskFaults {
		if fault.Node == node && fault.Kind == kind {
			return true
		}
	}
	return false
}
