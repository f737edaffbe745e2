package storeguard

import (
	"cmp"
	"errors"
	"fmt"

	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/datadir"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
)

// refusal is why the cluster record keeps a node from serving its bucket.
type refusal struct {
	// reason names the cause and the remedy.
	reason string
	// state is set if the record's state is the cause.
	state clusterrecord.State
	// isPermanent ends the process. Otherwise the node waits for the record to change.
	isPermanent bool
}

func (r *refusal) Error() string { return "the node cannot serve store_url: " + r.reason }

func newPermanentRefusal(format string, arguments ...any) *refusal {
	return &refusal{reason: fmt.Sprintf(format, arguments...), isPermanent: true}
}

// IsPermanentRefusal reports whether err ends the process.
func IsPermanentRefusal(err error) bool {
	refused, isRefused := errors.AsType[*refusal](err)
	return isRefused && refused.isPermanent
}

// applicant is what a node knows when it compares itself with the cluster record.
type applicant struct {
	storeURL string
	// accepted is the last record that the process or its data directory has served, or nil.
	accepted *clusterrecord.Record
	// lastURL is the store_url at which the data directory last worked, or empty.
	lastURL string
	// isUpgrading is set if an earlier release last used the data directory, and not at another URL.
	isUpgrading bool
	// hasJoined is set for a running node.
	hasJoined bool
}

// newApplicant describes a starting node whose record in the store is stored.
func newApplicant(b *datadir.Binding, storeURL string, stored cluster.Record) (applicant, error) {
	result := applicant{storeURL: storeURL, accepted: b.GetClusterRecord(), lastURL: b.GetState().StoreURL}
	if result.lastURL != "" {
		result.isUpgrading = result.accepted == nil && clusterrecord.IsSameURL(result.lastURL, result.storeURL)
		return result, nil
	}
	// The first release wrote no binding.
	hasLog, err := b.HasOwnLog()
	result.isUpgrading = hasLog && stored.Node != "" && stored.MaxFormat < formatgate.RecordFormat
	return result, err
}

// checkRecord returns a *refusal unless the node may serve the bucket of observed, once it has repaired the record.
func (a applicant) checkRecord(observed clusterrecord.Observation) error {
	if observed.IsLost {
		if a.lastURL == "" || a.isUpgrading || a.accepted != nil && a.accepted.HasURL(a.storeURL) {
			return nil
		}
		return a.newMismatch("%v: the bucket has no cluster record, and store_url was %s. Correct it: "+
			"a cluster changes its bucket only by `bilberry store promote`", datadir.ErrWrongStore, a.lastURL)
	}
	if refused := cmp.Or(a.checkState(observed.Stored.Record), a.checkCluster(observed.Stored.Record), a.checkLocation(observed)); refused != nil {
		return refused
	}
	return nil
}

// newMismatch ends a starting node. A running one waits, because it may have the only copy of an emptied bucket's records.
func (a applicant) newMismatch(format string, arguments ...any) *refusal {
	if !a.hasJoined {
		return newPermanentRefusal(format, arguments...)
	}
	return &refusal{reason: fmt.Sprintf(format, arguments...) + ". If store_url leads to this node's own bucket, " +
		"stop every other cluster's nodes and delete its objects cluster.0 and cluster.1, which this node then rewrites. " +
		"If new nodes have founded a cluster after the bucket was emptied, export its tenants and empty the bucket again"}
}

func (a applicant) checkState(record clusterrecord.Record) (refused *refusal) {
	switch record.State {
	case clusterrecord.StateActive:
		if record.MinFormat <= formatgate.CurrentFormat {
			return nil
		}
		return newPermanentRefusal("the cluster needs format %d, and this release reads %d; upgrade this node", record.MinFormat, formatgate.CurrentFormat)
	case clusterrecord.StateFrozen:
		refused = &refusal{reason: fmt.Sprintf("the bucket is frozen for a move to %s. "+
			"If `bilberry store promote` no longer runs, repeat it, or run it with --abort", record.SuccessorURL)}
	case clusterrecord.StateRetired:
		refused = newPermanentRefusal("the bucket is retired. Set store_url to %s", cmp.Or(record.SuccessorURL, "the cluster's new bucket"))
	case clusterrecord.StateMirror:
		refused = a.newMismatch("the bucket is a mirror. It serves after `bilberry store promote`, " +
			"or as a new cluster after `bilberry cluster recover`")
		// A node may be restarted on the target before the promotion ends.
		refused.isPermanent = refused.isPermanent && (a.accepted == nil || a.accepted.ClusterID != record.ClusterID)
	case clusterrecord.StateRecovering:
		refused = a.newMismatch("the bucket's recovery has not ended. Wait for `bilberry cluster recover`, or repeat it")
	default:
		refused = newPermanentRefusal("the cluster record has the unknown state %q; upgrade this node", record.State)
	}
	refused.state = record.State
	return refused
}

func (a applicant) checkCluster(record clusterrecord.Record) *refusal {
	const remedy = "Correct store_url, or start with an empty data_dir and keep this one, which may hold the only copy of some commits"
	switch {
	case a.accepted != nil && a.accepted.ClusterID != record.ClusterID:
		return a.newMismatch("%v: the bucket belongs to cluster %s, and data_dir to cluster %s. %s",
			datadir.ErrWrongStore, record.ClusterID, a.accepted.ClusterID, remedy)
	case a.accepted != nil && a.accepted.StoreEpoch > record.StoreEpoch:
		return a.newMismatch("the bucket has store epoch %d, and data_dir has worked in epoch %d, so the cluster has left this bucket. "+
			"Set store_url to %s", record.StoreEpoch, a.accepted.StoreEpoch, a.accepted.URLs[0])
	case a.accepted == nil && a.lastURL != "" && (record.StoreEpoch > 1 || !a.isUpgrading && !record.HasURL(a.lastURL)):
		return a.newMismatch("%v: an earlier release has used it at %s, which is not this cluster's bucket. %s", datadir.ErrWrongStore, a.lastURL, remedy)
	}
	return nil
}

// checkLocation tells the bucket that was activated from a copy of it.
func (a applicant) checkLocation(observed clusterrecord.Observation) *refusal {
	record := observed.Stored.Record
	isAtOwnURL := a.isUpgrading || a.accepted != nil && a.accepted.StoreEpoch == record.StoreEpoch && a.accepted.HasURL(a.storeURL)
	switch {
	case record.Anchors.Matches(observed.Anchors), a.accepted != nil && a.accepted.Anchors.Matches(observed.Anchors):
	case observed.IsCopy() && a.isUpgrading && !record.HasURL(a.storeURL):
		// The earlier release may be serving this bucket, so a recovery is no remedy.
		return a.newMismatch("the bucket is a copy of %s, with the record of an abandoned upgrade. If an earlier release has moved "+
			"the cluster to this bucket, delete its objects cluster.0 and cluster.1. Otherwise correct store_url", record.URLs[0])
	case observed.IsCopy():
		return a.newMismatch("the bucket is a copy of %s. Correct store_url, or make the copy a new cluster with `bilberry cluster recover`",
			record.URLs[0])
	case !isAtOwnURL:
		return &refusal{reason: "the bucket has lost its anchors. A node that has used it rewrites them. " +
			"If it is a copy, run `bilberry cluster recover`"}
	}
	if isAtOwnURL || record.HasURL(a.storeURL) {
		return nil
	}
	return a.newMismatch("the cluster record lists only %q. If store_url is another name of that bucket, run "+
		"`bilberry store add-url --store '%s' '%s'`. If it is a copy, run `bilberry cluster recover`", record.URLs, record.URLs[0], a.storeURL)
}

// IsRefusal reports whether err is a conclusive result of a check, and no failure to read the record.
func IsRefusal(err error) bool { return errors.As(err, new(*refusal)) }

// IsFrozen reports whether err is the refusal of a bucket that `store promote` is moving.
func IsFrozen(err error) bool {
	refused, isRefused := errors.AsType[*refusal](err)
	return isRefused && refused.state == clusterrecord.StateFrozen
}
