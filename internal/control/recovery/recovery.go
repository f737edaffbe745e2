// Package recovery makes a new cluster of a mirror, or of a copy that another tool has made of a live bucket.
//
// It fences mirror processes with the cluster record, ends each tenant at its latest state that restores, and
// gives all of them to one abandoned stream, from which the new nodes claim them as after a failover.
// It names each unusable object that costs a tenant a point, and keeps what lies behind it for that object's return.
// Each step can be repeated, and the record becomes active last.
package recovery

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/backup/mirror"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

const (
	concurrency = 256
	// maxAttemptCount allows for the last writes of mirror processes, each of which can fail one attempt.
	maxAttemptCount = 8
)

// recovery is one attempt.
type recovery struct {
	store objectstore.Store
	// stream owns the tenants until nodes claim them. Its node id derives from the new cluster's id.
	stream chain.StreamID
	// now is a time of the store that follows the start of the recovery.
	now       chain.Time
	decisions []NameDecision

	formerStreams []chain.StreamID
	remains       map[chain.StreamID]stream.Remains
	closures      map[chain.StreamID]stream.Closure
	tenants       map[chain.TenantID]*tenant
	// holders has the tenant to which each name is bound.
	holders map[string]*tenant
}

func getRecoveryStream(record clusterrecord.Record) chain.StreamID {
	return chain.StreamID{Node: "recovery-" + strings.ToLower(record.ClusterID[:min(len(record.ClusterID), 10)]), Number: 1}
}

// Preview returns what Recover would report, and needs only read access.
func Preview(ctx context.Context, store objectstore.Store, storeURL string, decisions ...NameDecision) (Report, error) {
	stored, isFinished, err := readRecord(ctx, store, storeURL)
	if err != nil || isFinished {
		return reportFinished(ctx, store, stored.Record, err)
	}
	record := stored.Record
	if record.State != clusterrecord.StateRecovering {
		record = record.NewRecoveryRecord()
	}
	r := &recovery{store: store, stream: getRecoveryStream(record), now: chain.TimeOf(time.Now()), decisions: decisions}
	if err := r.plan(ctx); err != nil {
		return Report{}, err
	}
	return r.buildReport(clusterrecord.Record{}), nil
}

// Recover makes the bucket at storeURL a new, active cluster. It refuses the bucket that a cluster has activated.
// If an unusable object would cost a tenant any point, it stops before the first manifest, and returns its plan with the error.
func Recover(ctx context.Context, store objectstore.Store, storeURL string, decisions ...NameDecision) (Report, error) {
	return runRecovery(ctx, store, storeURL, false, decisions)
}

// RecoverAcceptingLoss is Recover, and continues without the unusable objects.
func RecoverAcceptingLoss(ctx context.Context, store objectstore.Store, storeURL string, decisions ...NameDecision) (Report, error) {
	return runRecovery(ctx, store, storeURL, true, decisions)
}

func runRecovery(ctx context.Context, store objectstore.Store, storeURL string, acceptsLoss bool, decisions []NameDecision) (Report, error) {
	stored, isFinished, err := readRecord(ctx, store, storeURL)
	if err != nil || isFinished {
		return reportFinished(ctx, store, stored.Record, err)
	}
	if err := objectstore.CheckRequirements(ctx, store); err != nil {
		return Report{}, err
	}
	if stored.State != clusterrecord.StateRecovering {
		if stored, err = clusterrecord.Swap(ctx, store, stored, stored.NewRecoveryRecord()); err != nil {
			return Report{}, err
		}
	}
	guarded := objectstore.GuardWrites(store, func(ctx context.Context) error { return checkRecovering(ctx, store, stored.Record) })
	now, err := mirror.WaitForFreshListing(ctx, guarded)
	if err != nil {
		return Report{}, err
	}
	var r *recovery
	for range maxAttemptCount {
		r = &recovery{store: guarded, stream: getRecoveryStream(stored.Record), now: now, decisions: decisions}
		if err = r.plan(ctx); err == nil {
			if planned := r.buildReport(clusterrecord.Record{}); !acceptsLoss && planned.CheckObjects() != nil {
				return planned, planned.CheckObjects()
			}
			err = r.commit(ctx)
		}
		if !errors.Is(err, register.ErrConflict) {
			break
		}
	}
	if err == nil {
		stored, err = clusterrecord.Activate(ctx, store, storeURL, stored, stored.Record)
	}
	if err != nil {
		return Report{}, fmt.Errorf("the recovery is unfinished, and continues when it is repeated: %w", err)
	}
	return r.buildReport(stored.Record), nil
}

// readRecord returns the zero record for a copy that has none. isFinished is set if a recovery has activated the bucket.
func readRecord(ctx context.Context, store objectstore.Store, storeURL string) (stored clusterrecord.Stored, isFinished bool, err error) {
	if stored, err = clusterrecord.Read(ctx, store); clusterrecord.IsLost(err) {
		return stored, false, catalog.CheckHasTenants(ctx, store)
	} else if err != nil {
		return stored, false, err
	}
	if stored.State != clusterrecord.StateActive && stored.State != clusterrecord.StateFrozen {
		return stored, false, nil
	}
	anchors, err := clusterrecord.ReadAnchors(ctx, store)
	if err != nil || !anchors.Matches(stored.Anchors) {
		return stored, false, err
	}
	if _, err := stream.ReadIndex(ctx, store, getRecoveryStream(stored.Record)); !stream.IsIndexLost(err) && stored.HasURL(storeURL) {
		return stored, true, err
	}
	return stored, false, failure.Errorf(failure.Conflict,
		"this is the %s bucket of cluster %s itself, expected a mirror or a copy; if its nodes are lost, see `bilberry node accept-loss`; "+
			"if it is a replica that has kept each object's time, delete its objects %s*",
		stored.State, stored.ClusterID, store.BucketKey(layout.ClusterAnchor.FormatKey()))
}

// checkRecovering keeps a paused process from writing after another one has finished the recovery.
func checkRecovering(ctx context.Context, store objectstore.Store, expected clusterrecord.Record) error {
	stored, err := clusterrecord.Read(ctx, store)
	if err == nil && (stored.State != clusterrecord.StateRecovering || stored.ClusterID != expected.ClusterID) {
		return failure.Errorf(failure.Conflict, "another process has changed the cluster record, whose state is %s", stored.State)
	}
	return err
}
