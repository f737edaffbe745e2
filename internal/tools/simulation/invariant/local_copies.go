package invariant

// This file holds the rules for retired databases and standbys.

import (
	"maps"
	"math"
	"path"
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
	"bilberry.dev/bilberry/internal/store/snapshot"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
)

const (
	sparseFileName = pagestore.DatabaseFileName + ".sparse"
	// The rename of hashFileName completes the installation of a database.
	hashFileName  = pagestore.DatabaseFileName + ".hashes"
	standbyMarker = "standby"
)

// location is a path on the disk of a node.
type location struct{ node, path string }

// sparseOwner is an ownership whose files lack pages.
type sparseOwner struct {
	files  location
	tenant chain.TenantID
	epoch  uint64
}

type localCopies struct {
	// installers holds the process that last installed the database of a tenant's directory.
	installers map[location]Process
	// awaitedOwners holds, for a retired directory, the owner that has been sparse since its retirement.
	awaitedOwners map[location]sparseOwner
	// unprovedCopies holds the tenant of each retired directory whose node has read no start of its backup since.
	unprovedCopies map[location]chain.TenantID
	// limitedNodes have been short of disk space.
	limitedNodes map[string]bool
}

func newLocalCopies() localCopies {
	return localCopies{map[location]Process{}, map[location]sparseOwner{}, map[location]chain.TenantID{}, map[string]bool{}}
}

// RecordDiskLimit must be called before a fault limits the disk space of node.
func (m *Monitor) RecordDiskLimit(node string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.limitedNodes[node] = true
}

// findManifest returns that of the tenant whose files are in directory, or nil.
func (m *Monitor) findManifest(directory string) *manifest.Manifest {
	var id chain.TenantID
	if id.UnmarshalText([]byte(path.Base(directory))) != nil || m.hasLostRecord(id.KeyPrefix()) {
		return nil
	}
	return m.manifests[id]
}

func (m *Monitor) recordRetirement(node, directory, retiredDirectory string) {
	m.recordHydration(location{node, directory})
	current := m.findManifest(directory)
	if current == nil || current.IsShared() {
		return
	}
	// The proof of a fork may read only its source, and that of a sparse copy only its changed pages.
	if _, isFork := current.FindOrigin(); !isFork && m.needsObjectRead(current, math.MaxUint64) &&
		!m.pathExists(node, path.Join(directory, sparseFileName)) {
		m.unprovedCopies[location{node, retiredDirectory}] = current.Tenant
	}
	if owner := current.Owner.Stream.Node; !current.IsDormant() && owner != node &&
		m.pathExists(owner, path.Join(directory, sparseFileName)) {
		m.awaitedOwners[location{node, retiredDirectory}] = sparseOwner{
			location{owner, directory}, current.Tenant, current.Owner.Epoch,
		}
	}
}

// recordHydration records that the sparse files at files are complete or gone.
func (c *localCopies) recordHydration(files location) {
	maps.DeleteFunc(c.awaitedOwners, func(_ location, owner sparseOwner) bool { return owner.files == files })
}

// checkDatabaseIsProved checks that node has restored from a snapshot since it retired the database in directory.
func (m *Monitor) checkDatabaseIsProved(node, directory string) {
	tenant, isUnproved := m.unprovedCopies[location{node, directory}]
	if !isUnproved {
		return
	}
	current := m.manifests[tenant]
	position, isIntact := m.readPosition(node, directory)
	if isIntact && !current.IsTombstone() && m.needsObjectRead(current, position.Txid) &&
		position.Txid >= max(current.OldestBase().Txid, current.Horizon.Txid) {
		m.report("unread_replacement", "%s removes txid %d in %s, but has read no backup", node, position.Txid, directory)
	}
}

// needsObjectRead reports whether a restore of txid reads a snapshot's object, or a segment after an inline snapshot.
func (m *Monitor) needsObjectRead(current *manifest.Manifest, txid chain.Txid) bool {
	for _, generation := range slices.Backward(m.listGenerations(current)) {
		if generation.Base.Txid <= txid && current.HasUsableSnapshot(generation) {
			return generation.Snapshot.Inline == nil || txid > generation.Base.Txid && len(generation.Segments) > 0
		}
		if limit := generation.LimitPath(txid); limit != txid {
			if txid > generation.Base.Txid && len(generation.Segments) > 0 {
				return true
			}
			txid = limit
		}
	}
	return true
}

// isStartOfBackup reports whether key is a snapshot's object of tenant, or a segment after its inline snapshot.
func (m *Monitor) isStartOfBackup(tenant chain.TenantID, key string) bool {
	isInline := func(g manifest.Generation) bool { return g.Snapshot != nil && g.Snapshot.Inline != nil }
	return strings.HasPrefix(key, snapshot.KeyPrefix(tenant)) ||
		m.referenceOwners[key] == tenant && slices.ContainsFunc(m.listGenerations(m.manifests[tenant]), isInline)
}

func (m *Monitor) readPosition(node, directory string) (_ chain.Position, isIntact bool) {
	pages, err := pagestore.Open(directory, pagestore.Options{FS: m.options.GetDisk(node).Clone().NewProcess(nil)})
	if err != nil {
		return chain.Position{}, false
	}
	defer pages.Close()
	return pages.Position(), true
}

// checkOwnerIsHydrated checks that no owner may still need the pages in directory to replace a damaged object.
func (m *Monitor) checkOwnerIsHydrated(node, directory string) {
	owner, isAwaited := m.awaitedOwners[location{node, directory}]
	if !isAwaited || m.limitedNodes[node] || m.hasDiskFault(owner.files.node, history.DiskReplacement) {
		return
	}
	if current := m.manifests[owner.tenant]; current.Owner.Epoch == owner.epoch && !current.IsDeleted() &&
		!current.IsShared() {
		m.report("retired_copy_deleted", "%s removes the database in %s, but the owner %s is not hydrated",
			node, directory, owner.files.node)
	}
}

// checkNewStandby checks that an owner's files in directory, which may be overwritten from now on, are new or
// have reached the start of its ownership and generation. Another node may be following a head that is outdated.
func (m *Monitor) checkNewStandby(process Process, directory string) {
	current := m.findManifest(directory)
	if current == nil || current.IsTombstone() || current.Owner.Stream.Node != process.Node ||
		m.installers[location{process.Node, directory}] == process {
		return
	}
	position, isIntact := m.readPosition(process.Node, directory)
	startTxid := max(current.Owner.Start.Txid, current.CurrentGeneration().Base.Txid)
	// An accepted loss only renumbers a state.
	if isIntact && current.SkipGaps(position).Txid < startTxid {
		m.report("stale_copy_continued", "%s makes %s a standby at txid %d, expected at least txid %d",
			process.Node, directory, position.Txid, startTxid)
	}
}
