// Package stream ships a node's log to the object store as packs, and reads,
// seals and collects them.
//
// A stream's state is its index plus the packs above the index's mark. Packs
// are created in consecutive slots, so a seal in the first free slot fences
// the writer: no pack after it is ever part of a contiguous prefix.
package stream

import (
	"cmp"
	"context"
	"errors"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/store/timerecord"
)

// maxInFlight bounds the packs that are cut but not published. Readers rely on
// it: if a pack exists this many slots after another, it proves that one.
const maxInFlight = 8

var (
	// ErrFenced reports that the writer's epoch is being recovered or has ended.
	ErrFenced = errors.New("stream epoch is fenced")
	// ErrStopped reports that Writer.Run has returned.
	ErrStopped = errors.New("stream writer has stopped")
	// ErrAbandoned reports that the stream accepts no further epoch.
	ErrAbandoned = errors.New("stream is abandoned")
	// ErrNotSealed reports that the current epoch must be recovered first.
	ErrNotSealed = errors.New("stream epoch is not sealed")
	// ErrReopened reports that the owner has opened a later epoch.
	ErrReopened = errors.New("stream has a later epoch")
	// ErrInvalidLog reports a log entry that does not continue its tenant's history.
	ErrInvalidLog = errors.New("invalid log entry")
)

// Log is the log of one epoch. It is safe for concurrent use.
type Log interface {
	// CloseTime returns a time and an offset such that every commit at or before closed lies below end.
	CloseTime() (closed chain.Time, end uint64)
	// End returns the offset after the last appended entry.
	End() uint64
	// DurableOffset returns the offset after the last durable entry.
	DurableOffset() uint64
	// WaitDurable waits until DurableOffset reaches offset, which may exceed End.
	WaitDurable(ctx context.Context, offset uint64) error
	// ReadEntries yields the entries between two entry boundaries.
	ReadEntries(from, to uint64) nodelog.Entries
	// CopyOffsets returns a new map with the fsynced offset of the owner and of each current or proposed replica.
	CopyOffsets() map[string]uint64
	// ReleaseReplicas states that the stored index covers every entry below offset.
	ReleaseReplicas(offset uint64)
	// RetainReplicas states that verified segments cover every commit below offset.
	RetainReplicas(offset uint64)
}

// CompactedTxidFunc returns the txid through which the tenant's stored manifest
// needs no pack, or the largest txid if the tenant has expired.
type CompactedTxidFunc = func(context.Context, chain.TenantID) (chain.Txid, error)

// Options configures Writer.Run. A zero duration selects its default.
type Options struct {
	Clock clock.Clock
	// PackInterval is the time between packs under load. The default is 250 ms.
	PackInterval time.Duration
	// HeartbeatInterval is the longest time between packs. With the default of 5 s, a second
	// that is 10 s old is closed in the store despite a slow upload and clock skew.
	HeartbeatInterval time.Duration
	// HedgeAfter is the delay before a small pack's PUT is duplicated. The default is 150 ms.
	HedgeAfter time.Duration
	// IndexInterval is the longest that a change waits for an index write. The default is 5 s.
	IndexInterval time.Duration
	// GCGrace is how long a pack outlives its last reference. The default is 1 h.
	GCGrace time.Duration
	// TimeRecorder, if set, supplies the uncertain commit times of each pack, and its format gate.
	TimeRecorder *timerecord.Recorder
	// EnforcesDeadlines, if set, reports whether the store has passed objectstore.Client.CheckDeadlines.
	EnforcesDeadlines func() bool
	// ForwardRanges is called for each tenant with such times. If nil, they stay in the index.
	ForwardRanges ForwardFunc
	// OnPublished, if set, is called after a tenant's entries are published. It must not block.
	OnPublished func(chain.TenantID)
	// OnIndexLost, if set, is called before the writer replaces a lost or rolled-back index. It must not block.
	OnIndexLost func()
	// ConfirmOwnership, if set, returns nil only if a log replica knows of no seal of the epoch.
	ConfirmOwnership func(context.Context) error
	// BeforeFence, if set, is called before SetReplicas ends an epoch whose index was lost. The stored index is open meanwhile.
	BeforeFence func(context.Context)
	// CompactedTxid is polled for detached tenants. If nil, only SetCompacted releases their pieces.
	CompactedTxid CompactedTxidFunc
	// CheckSegments, if set, precedes the deletion of packs.
	CheckSegments SegmentCheckFunc
}

func (o Options) applyDefaults() Options {
	o.PackInterval = cmp.Or(o.PackInterval, 250*time.Millisecond)
	o.HeartbeatInterval = cmp.Or(o.HeartbeatInterval, 5*time.Second)
	o.HedgeAfter = cmp.Or(o.HedgeAfter, defaultHedgeAfter)
	o.IndexInterval = cmp.Or(o.IndexInterval, 5*time.Second)
	o.GCGrace = cmp.Or(o.GCGrace, time.Hour)
	return o
}

// Stats holds a Writer's counters.
type Stats struct {
	// PackCount, SegmentCount and TransactionCount cover what is published.
	PackCount, SegmentCount, TransactionCount int64
	IndexWriteCount                           int64
}
