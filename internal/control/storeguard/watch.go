// Package storeguard keeps a node from using a bucket that the cluster record does not give it,
// and rewrites that record if the store loses it.
package storeguard

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/datadir"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/control/routing"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

const (
	// recordPollInterval separates the requests with which a running node notices a change of the cluster record.
	recordPollInterval = 10 * time.Second
	// recordAuditInterval separates the full checks, which also find a lost anchor or second copy.
	recordAuditInterval = 5 * time.Minute
	// RefusalPollInterval separates the checks of a node that waits for its record.
	RefusalPollInterval = time.Second
	// maxRecordRetryDelay spreads the retries of nodes that change the record at once.
	maxRecordRetryDelay = 500 * time.Millisecond
)

// Fleet is the nodes that a node has heard of.
type Fleet interface {
	// ListKnownNodes returns this node's id first.
	ListKnownNodes() []string
	AddKnownNodes(nodes []string) bool
}

// Options holds what a Watch uses of its node.
type Options struct {
	// Store has no write guard.
	Store    objectstore.Store
	StoreURL string
	Binding  *datadir.Binding
	Location *peer.Location
	// Encryption is that of the node's uploads.
	Encryption clusterrecord.Encryption
	// FoundingDelay is how long a bucket must stay without a cluster before an empty disk founds one.
	FoundingDelay time.Duration
	Clock         func() chain.Time
	// GetFleet is a function because the fleet uses the guarded store.
	GetFleet func() Fleet
	// ReportStoreLoss tells a starting node that the store has lost objects, which the nodes may still be rewriting.
	ReportStoreLoss func()
}

// Watch compares the cluster record with the one that this node has accepted, and repairs what the store loses of it.
type Watch struct {
	options Options
	// recheck starts a full check before the next poll.
	recheck contextutil.Signal
	// onRefusal ends the current epoch.
	onRefusal atomic.Pointer[context.CancelCauseFunc]
	// refusal is the result of the last conclusive check, or nil.
	refusal atomic.Pointer[refusal]
	// minFormat is the min_format that the record must have at least.
	minFormat atomic.Int64

	// mutex serializes the checks, so that refusal is never replaced by an older result.
	mutex contextutil.Mutex
	// unclaimedCheckCount is the number of consecutive checks that have found no cluster in the bucket.
	unclaimedCheckCount int
	// hasStoredEncryption is set once the record has had Options.Encryption. Nodes with different settings each write theirs once.
	hasStoredEncryption bool
}

// NewWatch returns a Watch that has refused nothing yet.
func NewWatch(options Options) *Watch {
	return &Watch{options: options, recheck: contextutil.NewSignal()}
}

// RequestCheck makes Run look at the record before its next poll.
func (w *Watch) RequestCheck() { w.recheck.Notify() }

// CancelOnRefusal calls cancel with the present refusal, if any, and with each later one. It replaces the last cancel.
func (w *Watch) CancelOnRefusal(cancel context.CancelCauseFunc) {
	w.onRefusal.Store(&cancel)
	if err := w.GetRefusal(); err != nil {
		cancel(err)
	}
}

// Admit is the check before each registration of the node, whose record in the store is stored.
// It also compares the data directory with the node's stream, and writes nothing unless they match.
func (w *Watch) Admit(ctx context.Context, stored cluster.Record, hasJoined bool) error {
	binding := w.options.Binding
	applicant, err := newApplicant(binding, w.options.StoreURL, stored)
	if err != nil {
		return err
	}
	applicant.hasJoined = hasJoined
	waitForStoreCheck := parallel.Start(func() (struct{}, error) {
		return struct{}{}, binding.CheckStore(ctx, w.options.Store, stored)
	})
	return w.check(ctx, applicant, nil, func() error {
		_, err := waitForStoreCheck()
		return err
	})
}

// GetRefusal returns why the node must not serve, or nil. It does no I/O.
func (w *Watch) GetRefusal() error {
	if current := w.refusal.Load(); current != nil {
		return current
	}
	return nil
}

// check returns a *refusal unless the node may serve, and then makes the record list nodes too.
// prepareWrite, if not nil, must succeed before the record is accepted or changed.
func (w *Watch) check(ctx context.Context, applicant applicant, nodes []string, prepareWrite func() error) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for {
		err := w.checkOnce(ctx, applicant, nodes, prepareWrite)
		if refused, isRefused := errors.AsType[*refusal](err); isRefused {
			w.refusal.Store(refused)
			if cancel := w.onRefusal.Load(); cancel != nil {
				(*cancel)(refused)
			}
		}
		if !errors.Is(err, register.ErrConflict) || !contextutil.Sleep(ctx, rand.N(maxRecordRetryDelay)) {
			return err
		}
	}
}

func (w *Watch) checkOnce(ctx context.Context, applicant applicant, nodes []string, prepareWrite func() error) error {
	applicant.accepted = w.options.Binding.GetClusterRecord()
	earlierCheckCount := w.unclaimedCheckCount
	w.unclaimedCheckCount = 0
	observed, err := clusterrecord.Observe(ctx, w.options.Store)
	if err == nil {
		err = applicant.checkRecord(observed)
	}
	if err == nil && prepareWrite != nil {
		err = prepareWrite()
	}
	if err != nil {
		return err
	}
	stored := observed.Stored
	switch {
	case observed.IsLost && applicant.accepted == nil:
		if err = checkBucketIsUnclaimed(ctx, w.options.Store, applicant); err == nil && !applicant.isUpgrading {
			err = w.checkFoundingDelay(earlierCheckCount)
		}
		if err == nil {
			stored, err = clusterrecord.Activate(ctx, w.options.Store, applicant.storeURL, stored, clusterrecord.NewRecord())
		}
	case observed.IsLost:
		slog.Warn("the store has lost the cluster record, which is rewritten")
		rewritten := *applicant.accepted
		rewritten.Anchors, rewritten.Nodes, rewritten.RewrittenAt = clusterrecord.Anchors{}, nodes, w.options.Clock()
		if stored, err = clusterrecord.Create(ctx, w.options.Store, rewritten); err == nil {
			stored, err = w.replaceAnchors(ctx, stored, clusterrecord.Anchors{})
		}
	case observed.Anchors != stored.Anchors || slices.Contains(stored.Anchors[:], 0):
		stored, err = w.replaceAnchors(ctx, stored, observed.Anchors)
	case stored.IsDegraded():
		_, err = clusterrecord.Heal(ctx, w.options.Store)
	}
	if err == nil {
		stored, err = w.addEntries(ctx, stored, applicant.storeURL, nodes)
	}
	if err != nil {
		return err
	}
	if !applicant.hasJoined && stored.RewrittenAt != 0 &&
		time.Duration(w.options.Clock()-stored.RewrittenAt).Abs() < routing.RebuildDuration {
		w.options.GetFleet().AddKnownNodes(stored.Nodes)
		w.options.ReportStoreLoss()
	}
	w.hasStoredEncryption = w.hasStoredEncryption || stored.Encryption == w.options.Encryption
	w.accept(stored.Record)
	return nil
}

// checkFoundingDelay refuses an empty disk until a running cluster, whose bucket may just have been emptied, has had
// time to write to it. It counts checks and not time, because an outage of the store delays that cluster too.
func (w *Watch) checkFoundingDelay(earlierCheckCount int) error {
	w.unclaimedCheckCount = earlierCheckCount + 1
	if time.Duration(earlierCheckCount)*RefusalPollInterval >= w.options.FoundingDelay {
		return nil
	}
	return &refusal{reason: fmt.Sprintf("the bucket has no cluster yet. This node founds one unless a running cluster "+
		"writes to the bucket within founding_delay (%s)", w.options.FoundingDelay)}
}

// replaceAnchors writes the absent anchors and records their times. present is what the bucket had before.
func (w *Watch) replaceAnchors(
	ctx context.Context, stored clusterrecord.Stored, present clusterrecord.Anchors,
) (_ clusterrecord.Stored, err error) {
	next := stored.Record
	if next.Anchors != (clusterrecord.Anchors{}) && !next.Anchors.Matches(present) {
		// Otherwise the other nodes would take the new anchors for those of a copy.
		next.Anchors = clusterrecord.Anchors{}
		if stored, err = clusterrecord.Swap(ctx, w.options.Store, stored, next); err != nil {
			return stored, err
		}
	}
	if next.Anchors, err = clusterrecord.WriteAnchors(ctx, w.options.Store); err != nil {
		return stored, err
	}
	w.accept(next) // If another node's swap wins with anchors that were lost again, this node corrects it.
	return clusterrecord.Swap(ctx, w.options.Store, stored, next)
}

// RaiseMinFormat makes the record refuse each release that cannot read format. The node must have been admitted.
func (w *Watch) RaiseMinFormat(ctx context.Context, format int) error {
	w.minFormat.Store(int64(format))
	if accepted := w.options.Binding.GetClusterRecord(); accepted != nil && accepted.MinFormat >= format {
		return nil
	}
	return w.check(ctx, applicant{storeURL: w.options.StoreURL, hasJoined: true}, nil, nil)
}

// addEntries makes the record have w.minFormat, the encryption, storeURL and nodes[0]. It adds the other nodes in the
// same swap, so that the nodes of a large cluster that start at once need only a few.
func (w *Watch) addEntries(
	ctx context.Context, stored clusterrecord.Stored, storeURL string, nodes []string,
) (clusterrecord.Stored, error) {
	next := stored.Record
	next.MinFormat = max(next.MinFormat, int(w.minFormat.Load()))
	if !w.hasStoredEncryption && next.MinFormat >= formatgate.EvidenceFormat {
		next.Encryption = w.options.Encryption
	}
	isUnchanged := next.MinFormat == stored.MinFormat && next.Encryption == stored.Encryption
	if !next.HasURL(storeURL) {
		next.URLs = append(slices.Clone(next.URLs), storeURL)
	} else if isUnchanged && (len(nodes) == 0 || slices.Contains(next.Nodes, nodes[0])) {
		return stored, nil
	}
	next.Nodes = slices.Concat(next.Nodes, nodes)
	return clusterrecord.Swap(ctx, w.options.Store, stored, next)
}

func (w *Watch) accept(record clusterrecord.Record) {
	record.Nodes = nil // Each node adds itself again.
	w.options.Binding.SetClusterRecord(&record)
	w.options.Location.SetCluster(fmt.Sprintf("%s/%d", record.ClusterID, record.StoreEpoch))
	w.refusal.Store(nil)
}

// checkBucketIsUnclaimed precedes the first record of a new cluster, or of one that an earlier release has run.
func checkBucketIsUnclaimed(ctx context.Context, store objectstore.Store, applicant applicant) error {
	moveMarkerPrefix := layout.MoveMarker.FormatKey()
	for _, err := range store.List(ctx, moveMarkerPrefix, "") {
		if err != nil {
			return err
		}
		return newPermanentRefusal("nodes of an earlier release have left the bucket for a copy. Correct store_url, "+
			"or delete the objects in %s if no cluster runs on that copy", store.BucketKey(moveMarkerPrefix))
	}
	const remedy = "but no cluster record. A node that has used it rewrites a lost record. If it is a copy, run `bilberry cluster recover`"
	if isRegistered, err := cluster.HasNodeOfRecordFormat(ctx, store); err != nil {
		return err
	} else if isRegistered {
		return &refusal{reason: "the bucket has nodes, " + remedy}
	}
	if nodes, err := cluster.ListNodeIDs(ctx, store); err != nil || len(nodes) > 0 || applicant.isUpgrading {
		return err
	}
	// An earlier release's bucket has nodes, and a new one has no tenants.
	for _, err := range store.List(ctx, layout.Manifest.FormatKey(), "") {
		if err != nil {
			return err
		}
		return &refusal{reason: "the bucket has tenants, " + remedy}
	}
	// A pack is the first object that a running node writes to an emptied bucket.
	for _, err := range store.List(ctx, layout.Pack.FormatKey(), "") {
		if err != nil {
			return err
		}
		return &refusal{reason: "the bucket has streams, " + remedy}
	}
	return nil
}

// CheckRecord is the check of a node that has joined.
func (w *Watch) CheckRecord(ctx context.Context) error {
	joined := applicant{storeURL: w.options.StoreURL, hasJoined: true}
	return w.check(ctx, joined, w.options.GetFleet().ListKnownNodes(), nil)
}

// Run repeats CheckRecord whenever the record may have changed, until ctx ends.
// A poll is one request: a copy of the bucket has another Last-Modified, and a change another ETag.
func (w *Watch) Run(ctx context.Context) {
	var checked objectstore.ObjectInfo
	checkedAt := time.Now()
	ticker := time.NewTicker(recordPollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		case <-w.recheck:
		}
		current, err := w.options.Store.Head(ctx, register.CopyKeys(clusterrecord.Key)[0])
		isUnchanged := err == nil && current.ETag == checked.ETag && current.LastModified.Equal(checked.LastModified)
		isOutage := failure.CodeOf(err) == failure.Unavailable && !errors.Is(err, objectstore.ErrUnreadable)
		if isOutage || isUnchanged && time.Since(checkedAt) < recordAuditInterval {
			continue
		}
		if err := w.CheckRecord(ctx); err != nil {
			slog.Debug("the check of the cluster record failed", "error", err)
			continue
		}
		checked, checkedAt = current, time.Now()
	}
}
