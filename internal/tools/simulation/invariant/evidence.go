package invariant

// This file holds the rules that a node reads the other copy before it destroys one.

import (
	"maps"
	"path"
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/snapshot"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
	"bilberry.dev/bilberry/internal/tools/simulation/lastcopy"
)

// evidence is what the manifests have referred to, and who has read it.
type evidence struct {
	// referenceOwners maps the key of each committed segment object and snapshot chunk to its tenant.
	referenceOwners map[string]chain.TenantID
	// listedSnapshots has the key prefix of each committed snapshot with a chunk list.
	listedSnapshots map[string]listedSnapshot
	// archivedGenerations holds each tenant's generations as they were before they moved to an archive.
	archivedGenerations map[chain.TenantID][]manifest.Generation
	// segments holds each tenant's in the order of their commits.
	segments     map[chain.TenantID][]segment.Ref
	processReads map[processRead]bool
	// committedReads omits the reads before an object's commit, which cannot show damage that follows its upload.
	committedReads map[nodeRead]bool
}

type processRead struct {
	process Process
	key     string
}

type nodeRead struct{ node, key string }

type listedSnapshot struct {
	tenant  chain.TenantID
	listKey string
}

func newEvidence() evidence {
	return evidence{
		listedSnapshots: map[string]listedSnapshot{}, archivedGenerations: map[chain.TenantID][]manifest.Generation{},
		referenceOwners: map[string]chain.TenantID{}, segments: map[chain.TenantID][]segment.Ref{},
		processReads: map[processRead]bool{}, committedReads: map[nodeRead]bool{},
	}
}

// RecordRead must be called for each GET of a segment or snapshot chunk.
func (m *Monitor) RecordRead(process Process, key string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.processReads[processRead{process, key}] = true
	maps.DeleteFunc(m.unprovedCopies, func(retired location, tenant chain.TenantID) bool {
		return retired.node == process.Node && m.isStartOfBackup(tenant, key)
	})
	if listed, isChunk := m.listedSnapshots[path.Dir(key)]; isChunk && key != listed.listKey {
		m.referenceOwners[key] = listed.tenant
	}
	if _, isCommitted := m.referenceOwners[key]; isCommitted {
		m.committedReads[nodeRead{process.Node, key}] = true
	}
}

// recordArchival records the generations of previous that next has only in its archives.
func (e *evidence) recordArchival(previous, next *manifest.Manifest) {
	archived := slices.Clone(e.archivedGenerations[next.Tenant])
	if previous != nil {
		archived = append(archived, previous.Generations...)
	}
	e.archivedGenerations[next.Tenant] = slices.DeleteFunc(archived, func(generation manifest.Generation) bool {
		isSame := func(other manifest.Generation) bool { return other.ID == generation.ID }
		return len(next.Archives) == 0 || generation.Base.Txid < next.OldestBase().Txid || slices.ContainsFunc(next.Generations, isSame)
	})
}

// listGenerations returns the generations of current, after those of its archives.
func (e *evidence) listGenerations(current *manifest.Manifest) []manifest.Generation {
	return slices.Concat(e.archivedGenerations[current.Tenant], current.Generations)
}

func (e *evidence) recordReferences(current *manifest.Manifest) {
	for _, generation := range current.Generations {
		if generation.Snapshot != nil {
			for _, chunk := range generation.Snapshot.Chunks {
				e.referenceOwners[chunk.Key] = current.Tenant
			}
			if list := generation.Snapshot.ChunkList; list != nil {
				e.listedSnapshots[path.Dir(list.Key)] = listedSnapshot{current.Tenant, list.Key}
			}
		}
		for _, ref := range generation.Segments {
			if _, isKnown := e.referenceOwners[ref.Objects[0].Key]; !isKnown {
				e.referenceOwners[ref.Objects[0].Key] = current.Tenant
				e.segments[current.Tenant] = append(e.segments[current.Tenant], ref)
			}
		}
	}
}

func holdsTxid(ref segment.Ref, txid chain.Txid) bool {
	return ref.FirstTxid <= txid && txid <= ref.Last.Txid
}

// needsSegmentOf reports whether current keeps txid in a segment that it takes for intact.
func needsSegmentOf(current *manifest.Manifest, txid chain.Txid) bool {
	return current != nil && slices.ContainsFunc(current.Generations, func(generation manifest.Generation) bool {
		return slices.ContainsFunc(generation.Segments, func(ref segment.Ref) bool {
			return holdsTxid(ref, txid) && !current.IsSegmentDamaged(ref)
		})
	})
}

// BeforeObjectDeletion checks that node deletes a replaced segment only after it has read a later one with its txids.
func (m *Monitor) BeforeObjectDeletion(node, key string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	tenant := m.referenceOwners[key]
	current, segments := m.manifests[tenant], m.segments[tenant]
	index := slices.IndexFunc(segments, func(ref segment.Ref) bool { return ref.Objects[0].Key == key })
	isListed := func(garbage manifest.Garbage) bool { return slices.Contains(garbage.Keys, key) }
	// After a rollback of the manifest, an earlier segment may replace a later one.
	if index < 0 || !slices.ContainsFunc(current.Garbage, isListed) || m.hasLostRecord(tenant.KeyPrefix()) {
		return
	}
	txid := segments[index].FirstTxid
	if needsSegmentOf(current, txid) && !slices.ContainsFunc(segments[index+1:], func(ref segment.Ref) bool {
		return holdsTxid(ref, txid) && m.committedReads[nodeRead{node, ref.Objects[0].Key}]
	}) {
		m.report("unread_replacement", "%s deletes %s, but has read no committed segment that replaces it", node, key)
	}
}

// checkReleasedPins checks that node has read the first snapshot of each fork whose pin it removes.
func (m *Monitor) checkReleasedPins(node string, previous, next *manifest.Manifest) {
	for _, pin := range previous.Pins {
		fork := m.manifests[pin.Fork]
		isKept := slices.ContainsFunc(next.Pins, func(other manifest.Pin) bool { return other.Fork == pin.Fork })
		if isKept || fork == nil || fork.IsTombstone() || len(fork.Archives) > 0 || m.hasLostRecord(pin.Fork.KeyPrefix()) {
			continue
		}
		oldest := fork.Generations[0]
		if oldest.IsForkBase(fork.Tenant) && (oldest.IsShared || oldest.IsPending()) && !m.hasReadSnapshotOf(node, fork.Tenant) {
			m.report("needed_data_released", "%s releases the pin of fork %s in tenant %s, but the fork has no snapshot",
				node, pin.Fork, next.Tenant)
		} else if oldest.IsForkBase(fork.Tenant) && oldest.Snapshot != nil && !m.hasReadSnapshotOf(node, fork.Tenant) {
			m.report("unread_replacement", "%s releases the pin of fork %s in tenant %s, but has not read the fork's snapshot",
				node, pin.Fork, next.Tenant)
		}
	}
}

// checkNewGarbage checks that node does not schedule the deletion of a chunk that a job may still commit.
func (m *Monitor) checkNewGarbage(node string, previous, next *manifest.Manifest) {
	for _, garbage := range next.Garbage[min(len(previous.Garbage), len(next.Garbage)):] {
		for _, key := range garbage.Keys {
			name, isChunk := strings.CutPrefix(key, snapshot.KeyPrefix(next.Tenant))
			if id := path.Dir(name); isChunk && previous.IsSnapshotPending(id) && next.IsSnapshotPending(id) {
				m.report("needed_data_released", "%s lists %s as garbage, but its snapshot is pending", node, key)
			}
		}
	}
}

// hasReadSnapshotOf accepts any snapshot, because a repair may replace the one that node has just read.
func (e *evidence) hasReadSnapshotOf(node string, tenant chain.TenantID) bool {
	for key, owner := range e.referenceOwners {
		if _, isSegment := segment.ParseKey(key); owner == tenant && !isSegment && e.committedReads[nodeRead{node, key}] {
			return true
		}
	}
	return false
}

// checkRemovedLog checks that process has read a segment with each retained commit in a file of its own log.
// Only the last commit of a segment is certain not to be a void one with the same txid.
func (m *Monitor) checkRemovedLog(process Process, filePath string) {
	if m.hasLogDamageFrom(process.Node, getEpochDirectory(filePath)) {
		return // The commits before a damaged frame lead to no attachment, and so are void.
	}
	disk := m.options.GetDisk(process.Node)
	commits, _ := lastcopy.ListLogPositions(disk.NewProcess(nil), filePath)
	for _, commit := range commits {
		current, segments := m.manifests[commit.Tenant], m.segments[commit.Tenant]
		if !needsSegmentOf(current, commit.Txid) || commit.Txid < current.Horizon.Txid ||
			m.hasLostRecord(commit.Tenant.KeyPrefix()) {
			continue
		}
		endsWithCommit := func(ref segment.Ref) bool { return ref.Last == commit.Position }
		wasRead := func(ref segment.Ref) bool {
			return holdsTxid(ref, commit.Txid) && m.processReads[processRead{process, ref.Objects[0].Key}]
		}
		if slices.ContainsFunc(segments, endsWithCommit) && !slices.ContainsFunc(segments, wasRead) &&
			m.isOnlyLiveRecord(disk, filePath, commit) {
			m.report("unread_replacement", "process %d of %s removes %s, but has read no segment with txid %d of tenant %s",
				process.Number, process.Node, filePath, commit.Txid, commit.Tenant)
			return
		}
	}
}

// hasLogDamageFrom reports whether a fault has damaged the own log of node in epochDirectory, or in a later epoch.
func (m *Monitor) hasLogDamageFrom(node, epochDirectory string) bool {
	return slices.ContainsFunc(m.options.GetFaults().DiskFaults, func(fault history.DiskFault) bool {
		return fault.Node == node && m.isInDirectory(fault.Path, "log") && getEpochDirectory(fault.Path) >= epochDirectory
	})
}

// getEpochDirectory returns the directory of the epoch that wrote a log file. Those sort in the order of their epochs.
func getEpochDirectory(filePath string) string {
	directory, _, _ := strings.Cut(path.Dir(filePath), ".relocated-")
	return directory
}

// isOnlyLiveRecord is false if another file on disk keeps commit, or if the tenant has returned
// with commits of another node. Its attach entry then records what an earlier process has released.
func (m *Monitor) isOnlyLiveRecord(disk *memfs.Disk, filePath string, commit lastcopy.TenantPosition) bool {
	durable := disk.CloneDurable()
	var allCommits, allAttachments []lastcopy.TenantPosition
	for _, other := range durable.ListFiles() {
		if !m.isInDirectory(other, "log") && !m.isInDirectory(other, "retired") {
			continue
		}
		commits, attachments := lastcopy.ListLogPositions(durable.NewProcess(nil), other)
		if other != filePath && slices.Contains(commits, commit) {
			return false
		}
		allCommits, allAttachments = append(allCommits, commits...), append(allAttachments, attachments...)
	}
	return !slices.ContainsFunc(allAttachments, func(head lastcopy.TenantPosition) bool {
		return head.Tenant == commit.Tenant && head.Txid > commit.Txid && !slices.Contains(allCommits, head)
	})
}
