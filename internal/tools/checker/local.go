package checker

import (
	"context"
	"errors"

	"bilberry.dev/bilberry/internal/tools/checker/fault"
	"bilberry.dev/bilberry/internal/tools/checker/history"
	"bilberry.dev/bilberry/internal/tools/devcluster"
)

const exitLogTailSize = 1 << 10

func (r *clusterRun) recordLocalHistory(ctx context.Context) (err error) {
	r.logPhase("starting the cluster")
	cluster, err := fault.StartLocalCluster(ctx, devcluster.Options{
		Binary: r.Binary, Directory: r.getClusterDirectory(), NodeCount: r.NodeCount, StoreProfile: r.StoreProfile,
		Settings: r.buildSettings(), Environment: []string{"AWS_EC2_METADATA_DISABLED=true", "GOMAXPROCS=2"}, OnExit: r.recordExit,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	clients := r.newDriver(cluster.Info)
	injector, err := fault.NewInjector(clients, cluster)
	if err != nil {
		return err
	}
	err = r.runLoadAndAudit(ctx, clients, func() error {
		if err := injector.RunSchedule(ctx, r.Duration); err != nil {
			return err
		}
		r.logPhase("starting the permanent faults")
		return injector.StartPermanentFaults(ctx)
	})
	if err != nil {
		return err
	}
	r.logPhase("waiting for a scheduled repair")
	return injector.CheckScheduledRepair(ctx)
}

func (r *clusterRun) recordExit(process *devcluster.Process, err error) {
	r.recorder.Record(&history.Event{
		Kind: history.KindExit, Start: r.recorder.ReadClock(), Node: process.ID, Name: err.Error(),
		Error: &history.Error{Code: "log_tail", Message: process.ReadLogTail(exitLogTailSize)},
	})
}
