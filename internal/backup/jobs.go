package backup

import (
	"context"
	"math"

	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
)

type jobKind int

const (
	jobResolveSwap jobKind = iota
	jobCompactTail
	jobMerge
	jobRollover
	jobSnapshot
	jobArchive
	jobExpireHistory
	jobExpireTenant
	jobCollectGarbage
	jobSweepOrphans
	jobReleasePins
	jobAudit
	jobVerify
	jobScrub
	jobKindCount
)

// lockIndex names one of a tenant's job locks. A holder of several takes them in this order.
type lockIndex int

const (
	// verificationLock is held while damage is searched for and repaired.
	verificationLock lockIndex = iota
	// snapshotLock is held while a snapshot is uploaded.
	snapshotLock
	// rewriteLock is held from the upload to the commit of merged segments and
	// archives, and by the orphan sweep, which could not tell those from orphans.
	rewriteLock
	// tailLock keeps level-1 compaction from passing the base of an uncommitted generation.
	tailLock
	lockCount
	noLock = lockCount
)

// jobCost selects the concurrency of a job's queue.
type jobCost int

const (
	// costMetadata is a few small requests.
	costMetadata jobCost = iota
	// costSegment is the memory and time of one segment.
	costSegment
	// costDatabase is bounded memory, and time that grows with the database.
	costDatabase
)

const (
	immediately chain.Time = 0
	never       chain.Time = math.MaxInt64

	metadataConcurrency = 16
	minDataConcurrency  = 2
	maxDataConcurrency  = 4
	// largeDatabaseBytes is the size from which a tenant's costDatabase jobs use a separate queue.
	largeDatabaseBytes = 256 << 20
)

// job defines one kind of background work. A tenant runs at most one job of a kind at a time.
type job struct {
	name string
	cost jobCost
	lock lockIndex
	// findDueTime does no I/O. lastRun is the start of the last successful run, or the time of Adopt.
	findDueTime func(t *Tenant, m *manifest.Manifest, lastRun chain.Time) chain.Time
	run         func(*Tenant, context.Context) error
}

func defineJobs() [jobKindCount]job {
	return [jobKindCount]job{
		jobResolveSwap:    {"resolve manifest swap", costMetadata, noLock, (*Tenant).findResolveTime, (*Tenant).resolveSwap},
		jobCompactTail:    {"compact tail", costSegment, noLock, (*Tenant).findCompactionTime, (*Tenant).compactNextBatch},
		jobMerge:          {"merge segments", costSegment, rewriteLock, (*Tenant).findMergeTime, (*Tenant).mergeNextSegments},
		jobRollover:       {"start generation", costMetadata, noLock, (*Tenant).findRolloverTime, (*Tenant).rollOverGeneration},
		jobSnapshot:       {"upload snapshot", costDatabase, snapshotLock, (*Tenant).findSnapshotTime, (*Tenant).completeNextSnapshot},
		jobArchive:        {"archive generations", costMetadata, rewriteLock, (*Tenant).findArchiveTime, (*Tenant).archiveGenerations},
		jobExpireHistory:  {"expire history", costDatabase, noLock, (*Tenant).findHistoryExpiryTime, (*Tenant).expireHistory},
		jobExpireTenant:   {"expire tenant", costMetadata, noLock, (*Tenant).findTenantExpiryTime, (*Tenant).expireTenant},
		jobCollectGarbage: {"collect garbage", costMetadata, noLock, (*Tenant).findCollectionTime, (*Tenant).collectGarbage},
		jobSweepOrphans:   {"sweep orphans", costSegment, rewriteLock, (*Tenant).findSweepTime, (*Tenant).sweepOrphans},
		jobReleasePins:    {"release pins", costMetadata, noLock, (*Tenant).findPinCheckTime, (*Tenant).releasePins},
		jobAudit:          {"audit objects", costMetadata, noLock, (*Tenant).findAuditTime, (*Tenant).auditObjects},
		jobVerify:         {"verify restores", costDatabase, verificationLock, (*Tenant).findVerificationTime, (*Tenant).verifySamplePoints},
		jobScrub:          {"scrub objects", costDatabase, verificationLock, (*Tenant).findScrubTime, (*Tenant).scrubAndRepair},
	}
}

func (k jobKind) appliesToTombstone() bool { return k == jobResolveSwap || k == jobCollectGarbage }

func scheduleIf(isNeeded bool, dueTime chain.Time) chain.Time {
	if isNeeded {
		return dueTime
	}
	return never
}

// queuePair keeps jobs on large databases from delaying those on small ones.
type queuePair struct{ small, large *scheduler.Queue }

func newQueuePair(definition job, workerCount int) queuePair {
	concurrency := min(max(workerCount, minDataConcurrency), maxDataConcurrency)
	if definition.cost == costMetadata {
		concurrency = metadataConcurrency
	}
	return queuePair{small: scheduler.NewQueue(concurrency), large: scheduler.NewQueue(minDataConcurrency)}
}

func (s *Service) selectQueue(kind jobKind, m *manifest.Manifest) *scheduler.Queue {
	if s.jobs[kind].cost == costDatabase && int64(m.Compacted.PageCount)*int64(m.PageSize) >= largeDatabaseBytes {
		return s.queues[kind].large
	}
	return s.queues[kind].small
}
