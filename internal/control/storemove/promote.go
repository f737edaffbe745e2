// Package storemove holds the commands that change where a cluster's bucket is. Each can be killed at any step and repeated.
package storemove

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"bilberry.dev/bilberry/internal/backup/mirror"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	// abortTimeout bounds the attempt to unfreeze the source after a failure.
	abortTimeout = 15 * time.Second
	// minListingTimeout is how far the listings of the source may lag, unless Promotion.StopTimeout is longer.
	minListingTimeout = 30 * time.Second
)

// Promotion moves a cluster from Source to Target.
type Promotion struct {
	Source, Target Bucket
	// StopTimeout is how long the nodes have to seal their streams once Source is frozen.
	StopTimeout time.Duration
	// IsDryRun makes Run check both buckets' records and the objects of Target, and write nothing.
	IsDryRun bool
}

// PromotionReport is the result of a Promotion.
type PromotionReport struct {
	Report
	// FrozenSeconds is how long this run kept the source frozen. It is 0 if an earlier run had retired it.
	FrozenSeconds float64 `json:"frozen_seconds"`
	// DamagedObjects has the objects of Target that were replaced from Source, and those that neither bucket has intact.
	DamagedObjects []mirror.ObjectRepair `json:"damaged_objects,omitempty"`
}

// CheckObjects returns damage if neither bucket has an intact copy of an object that no manifest marks.
func (r PromotionReport) CheckObjects() error {
	for _, object := range r.DamagedObjects {
		if !object.IsRepaired && !object.IsMarked {
			return failure.Errorf(object.Code, "neither bucket has an intact copy of %s; run `bilberry verify` for its tenant before the move", object.Key).
				WithKey(object.Key)
		}
	}
	return nil
}

// Run returns once Target is active. Retiring Source is the commit point: an earlier failure makes Source active again.
func (p Promotion) Run(ctx context.Context) (report PromotionReport, err error) {
	source, err := p.readSource(ctx)
	if err != nil {
		return report, err
	}
	if p.IsDryRun {
		report.Report = newReport(p.Target, source.NewPromotedRecord(), true)
		report.DamagedObjects, err = p.previewTarget(ctx, source.Record)
		return report, err
	}
	if source.State == clusterrecord.StateActive {
		if report.DamagedObjects, err = p.prepareTarget(ctx, source.Record); err != nil {
			return report, err
		}
	}
	startTime, wasRetired := time.Now(), source.State == clusterrecord.StateRetired
	if !wasRetired {
		var lost []mirror.ObjectRepair
		if source, lost, err = p.retireSource(ctx); err != nil {
			return report, p.abortAfterFailure(ctx, err)
		}
		report.DamagedObjects = mirror.SortFindings(append(report.DamagedObjects, lost...))
	}
	target, err := p.activateTarget(ctx, source.Record)
	if err != nil {
		return report, fmt.Errorf("the source is retired, but the target is not active yet; repeat the command: %w", err)
	}
	if report.Report = newReport(p.Target, target, false); !wasRetired {
		report.FrozenSeconds = time.Since(startTime).Seconds()
	}
	if target.State != clusterrecord.StateActive {
		return report, nil // The cluster has moved on since an earlier run.
	}
	if err := mirror.DeleteMirroredStreams(ctx, p.Target.Store); err != nil {
		return report, fmt.Errorf("the target is active, but still has its mirrored streams; repeat the command: %w", err)
	}
	return report, nil
}

// readSource returns the record of Source, provided that it is active or on its way to Target.
func (p Promotion) readSource(ctx context.Context) (clusterrecord.Stored, error) {
	source, err := p.Source.readOriginal(ctx)
	switch {
	case err != nil:
		return source, err
	case source.HasURL(p.Target.URL):
		return source, failure.Errorf(failure.InvalidRequest, "the target %s is the source itself", p.Target.URL)
	case len(source.URLs) > 0 && !source.HasURL(p.Source.URL):
		// It may be a replica that has kept the anchors, whose retirement would leave the original active.
		return source, p.Source.newUnlistedError(source.Record, "run `bilberry store add-url` first")
	case source.State == clusterrecord.StateActive:
		return source, checkNodesAreUpgraded(ctx, p.Source.Store)
	case source.SuccessorURL == "":
		return source, p.Source.newStateError(source.Record)
	case !clusterrecord.IsSameURL(source.SuccessorURL, p.Target.URL):
		return source, failure.Errorf(failure.Conflict, "%s is %s for a move to %s, not to %s", p.Source.URL, source.State, source.SuccessorURL, p.Target.URL)
	}
	return source, nil
}

func checkNodesAreUpgraded(ctx context.Context, store objectstore.Store) error {
	if isUpgraded, err := cluster.HasNodeOfRecordFormat(ctx, store); err != nil || isUpgraded {
		return err
	}
	return failure.Errorf(failure.Conflict, "a node of an earlier release would ignore the move; upgrade every node first")
}

// checkTarget accepts a bucket without a record, a mirror of source, and the result of this promotion.
func (p Promotion) checkTarget(ctx context.Context, source clusterrecord.Record) error {
	target, err := clusterrecord.Read(ctx, p.Target.Store)
	switch {
	case clusterrecord.IsLost(err):
		return nil
	case err != nil || isMirrorOf(target.Record, source) || source.State == clusterrecord.StateRetired && isSuccessorOf(target.Record, source):
		return err
	}
	return p.newTargetError(target.Record, source)
}

func isMirrorOf(target, source clusterrecord.Record) bool {
	return target.State == clusterrecord.StateMirror && target.ClusterID == source.ClusterID && target.StoreEpoch <= source.StoreEpoch
}

func isSuccessorOf(target, source clusterrecord.Record) bool {
	return target.State != clusterrecord.StateMirror && target.ClusterID == source.ClusterID && target.StoreEpoch > source.StoreEpoch
}

func (p Promotion) newTargetError(target, source clusterrecord.Record) error {
	return failure.Errorf(failure.Conflict, "the target %s is %s in cluster %s at store epoch %d, expected an empty bucket or a mirror of cluster %s",
		p.Target.URL, target.State, target.ClusterID, target.StoreEpoch, source.ClusterID)
}

// previewTarget returns the damaged objects that prepareTarget would find in a mirror.
func (p Promotion) previewTarget(ctx context.Context, source clusterrecord.Record) ([]mirror.ObjectRepair, error) {
	if err := p.checkTarget(ctx, source); err != nil || source.State == clusterrecord.StateRetired {
		return nil, err
	}
	if _, err := clusterrecord.Read(ctx, p.Target.Store); clusterrecord.IsLost(err) {
		return nil, nil
	}
	return mirror.VerifyTarget(ctx, p.Source.Store, p.Target.Store, true)
}

// prepareTarget does all that needs no pause: it tests the target as a node will, copies what exists now, and reads that copy.
func (p Promotion) prepareTarget(ctx context.Context, source clusterrecord.Record) ([]mirror.ObjectRepair, error) {
	if err := p.checkTarget(ctx, source); err != nil {
		return nil, err
	}
	if err := objectstore.CheckRequirements(ctx, p.Target.Store); err != nil {
		return nil, fmt.Errorf("probe the target: %w", err)
	}
	copier, err := mirror.New(ctx, p.Source.Store, p.Target.Store, mirror.Options{})
	if err == nil {
		_, err = copier.RunPass(ctx)
	}
	if err != nil {
		return nil, err
	}
	return mirror.VerifyTarget(ctx, p.Source.Store, p.Target.Store, false)
}

// retireSource freezes Source, copies its last state and commits the move. It returns the objects that neither bucket has intact.
func (p Promotion) retireSource(ctx context.Context) (_ clusterrecord.Stored, lost []mirror.ObjectRepair, _ error) {
	// This also swaps a frozen record, so that an earlier run which still executes cannot commit.
	frozen, err := p.Source.updateRecord(ctx, func(record *clusterrecord.Record) error {
		if record.State != clusterrecord.StateActive &&
			(record.State != clusterrecord.StateFrozen || !clusterrecord.IsSameURL(record.SuccessorURL, p.Target.URL)) {
			return p.Source.newStateError(*record)
		}
		record.State, record.SuccessorURL = clusterrecord.StateFrozen, p.Target.URL
		return nil
	})
	if err == nil {
		lost, err = p.copyFrozenSource(ctx, frozen.Nodes)
	}
	if err != nil {
		return frozen, nil, err
	}
	if target, err := clusterrecord.Heal(ctx, p.Target.Store); err != nil {
		return frozen, nil, err
	} else if !isMirrorOf(target.Record, frozen.Record) {
		return frozen, nil, p.newTargetError(target.Record, frozen.Record)
	}
	retired := frozen.Record
	retired.State = clusterrecord.StateRetired
	stored, err := clusterrecord.Swap(ctx, p.Source.Store, frozen, retired)
	return stored, lost, err
}

// copyFrozenSource returns the result of the last mirror.CopyExact.
func (p Promotion) copyFrozenSource(ctx context.Context, nodes []string) (lost []mirror.ObjectRepair, _ error) {
	// A node may open an epoch before it sees the frozen record. It serves nothing there, but the copy must have the seal.
	for copied := map[string]streamEnd(nil); ; {
		progress.Report(ctx, "waiting for the nodes to seal their streams", 0, 0)
		ends, err := waitForStoppedNodes(ctx, p.Source.Store, nodes, p.StopTimeout)
		if err != nil || copied != nil && maps.Equal(copied, ends) {
			return lost, err
		}
		if err := p.waitForListing(ctx); err != nil {
			return nil, err
		}
		if lost, err = mirror.CopyExact(ctx, p.Source.Store, p.Target.Store); err != nil {
			return nil, fmt.Errorf("copy the frozen bucket: %w", err)
		}
		copied = ends
	}
}

// waitForListing returns once listings of Source show the nodes' last writes. No record references their audit and attempt records.
func (p Promotion) waitForListing(ctx context.Context) error {
	progress.Report(ctx, "waiting for a current listing", 0, 0)
	listingCtx, cancel := context.WithTimeout(ctx, max(p.StopTimeout, minListingTimeout))
	defer cancel()
	_, err := mirror.WaitForFreshListing(listingCtx, p.Source.Store)
	if err != nil && listingCtx.Err() != nil && ctx.Err() == nil {
		return failure.Errorf(failure.Unavailable, "no listing of the source has shown a new object within %s; raise --stop-timeout",
			max(p.StopTimeout, minListingTimeout))
	}
	return err
}

func (p Promotion) abortAfterFailure(ctx context.Context, cause error) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
	defer cancel()
	if _, err := AbortPromotion(ctx, p.Source); err != nil {
		return errors.Join(cause, fmt.Errorf("the source may not be active; repeat the command, or run it with --abort: %w", err))
	}
	return fmt.Errorf("the move is undone, and the nodes serve the source again: %w", cause)
}

func (p Promotion) activateTarget(ctx context.Context, source clusterrecord.Record) (clusterrecord.Record, error) {
	// Copy 0 alone may hold the retirement, and its loss would make the source frozen again.
	if _, err := clusterrecord.Heal(ctx, p.Source.Store); err != nil {
		return source, err
	}
	target, err := clusterrecord.Heal(ctx, p.Target.Store)
	if err != nil || isSuccessorOf(target.Record, source) {
		return target.Record, err
	}
	if !isMirrorOf(target.Record, source) {
		return source, p.newTargetError(target.Record, source)
	}
	target, err = clusterrecord.Activate(ctx, p.Target.Store, p.Target.URL, target, source.NewPromotedRecord())
	return target.Record, err
}

// AbortPromotion makes a frozen source active again, and does nothing to an active one.
func AbortPromotion(ctx context.Context, source Bucket) (Report, error) {
	// This also swaps an active record, so that a freeze whose request is delayed cannot land afterwards.
	stored, err := source.updateRecord(ctx, func(record *clusterrecord.Record) error {
		if record.State != clusterrecord.StateFrozen && record.State != clusterrecord.StateActive {
			return source.newStateError(*record)
		}
		record.State, record.SuccessorURL = clusterrecord.StateActive, ""
		return nil
	})
	return newReport(source, stored.Record, false), err
}
