package checker

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/tools/checker/fault"
	"bilberry.dev/bilberry/internal/tools/checker/history"
	"bilberry.dev/bilberry/internal/tools/devcluster"
)

func readClusterFile(path string) (cluster devcluster.Info, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return cluster, err
	}
	if err := json.Unmarshal(content, &cluster); err != nil {
		return cluster, fmt.Errorf("parse %s: %w", path, err)
	}
	if len(cluster.Nodes) == 0 || cluster.AdminToken == "" || cluster.Store.URL == "" {
		return cluster, fmt.Errorf("%s must set nodes, admin_token and store.url", path)
	}
	if err := cluster.CheckValues(); err != nil {
		return cluster, failure.Errorf(failure.InvalidRequest, "%s: %w", path, err)
	}
	indexes := map[string]int{}
	for index, node := range cluster.Nodes {
		if node.ID == "" {
			return cluster, fmt.Errorf("%s: nodes[%d].id is empty, expected a unique id for each node", path, index)
		}
		if firstIndex, isDuplicate := indexes[node.ID]; isDuplicate {
			return cluster, fmt.Errorf("%s: nodes[%d] and nodes[%d] both have id %q, expected a unique id for each node", path, firstIndex, index, node.ID)
		}
		indexes[node.ID] = index
	}
	return cluster, nil
}

func (r *clusterRun) recordExternalHistory(ctx context.Context) (err error) {
	cluster, err := readClusterFile(r.ClusterPath)
	if err != nil {
		return err
	}
	clients := r.newDriver(cluster)
	err = r.runLoadAndAudit(ctx, clients, func() error {
		if r.InjectsStoreFaults {
			injector, err := fault.NewInjector(clients, nil)
			if err != nil {
				return err
			}
			return injector.RunSchedule(ctx, r.Duration)
		}
		contextutil.Sleep(ctx, r.Duration)
		return ctx.Err()
	})
	return errors.Join(err, r.recordFaultLog())
}

// recordFaultLog records one fault for each line, named by its first word. No file means no fault.
func (r *clusterRun) recordFaultLog() error {
	content, err := os.ReadFile(r.FaultLogPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for line := range strings.Lines(string(content)) {
		if name, target, _ := strings.Cut(strings.TrimSpace(line), " "); name != "" {
			r.recorder.Record(&history.Event{Kind: history.KindFault, FaultClass: history.ClassExternal, Name: name, Node: target})
		}
	}
	return err
}
