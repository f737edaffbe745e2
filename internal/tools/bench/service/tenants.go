package service

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/tools/bench/process"
)

// AddTenant imports the database at path and returns once it has a snapshot.
func (s *Service) AddTenant(ctx context.Context, tenant, path string) error {
	if !s.SpreadsTenants {
		return s.importTenant(ctx, s.Nodes[0], tenant, path)
	}
	return s.CallReachableNode(s.ChooseNode(), func(node *Node) error { return s.importTenant(ctx, node, tenant, path) })
}

func (s *Service) importTenant(ctx context.Context, node *Node, tenant, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	status, err := node.ImportTenant(ctx, tenant, file, info.Size())
	if err == nil && !s.SpreadsTenants {
		// Even a move to the same node exempts the tenant from rebalancing.
		status, err = node.MoveTenant(ctx, tenant, node.ID)
	}
	for err == nil && status.SnapshotPendingSince != nil {
		contextutil.Sleep(ctx, lookupInterval)
		status, err = node.GetStatus(ctx, tenant)
	}
	s.SetOwner(tenant, status.Owner)
	return err
}

// StartBackup does nothing, because the backup of a tenant starts with its import.
func (s *Service) StartBackup(context.Context) error { return nil }

func (s *Service) newRestoreCommand(ctx context.Context, tenant string, flags ...string) *exec.Cmd {
	return process.NewCommand(ctx, s.info.Store.Credentials, append([]string{s.binary, "restore", tenant, "--store", s.info.Store.URL}, flags...)...)
}

// RestoreLatest writes the latest state in the store to path, without the cluster.
func (s *Service) RestoreLatest(ctx context.Context, tenant, path string) (process.Usage, error) {
	return process.MeasureCommand(s.newRestoreCommand(ctx, tenant, "--output", path))
}

// RestoreTxid writes the state at txid to path, without the cluster.
func (s *Service) RestoreTxid(ctx context.Context, tenant string, txid uint64, path string) (process.Usage, error) {
	return process.MeasureCommand(s.newRestoreCommand(ctx, tenant, "--output", path, "--txid", strconv.FormatUint(txid, 10)))
}

// ReadStoredTxid returns the latest txid that the store alone holds.
func (s *Service) ReadStoredTxid(ctx context.Context, tenant string) (uint64, error) {
	output, err := s.newRestoreCommand(ctx, tenant, "--dry-run", "--json").CombinedOutput()
	if err != nil {
		return 0, fmt.Errorf("plan a restore of %s: %w: %s", tenant, err, output)
	}
	var plan struct{ Txid uint64 }
	err = json.Unmarshal(output, &plan)
	return plan.Txid, err
}

// MeasureSnapshot takes a snapshot on the first node of a local cluster.
// It restarts that node first, so that the peak memory excludes the import.
func (s *Service) MeasureSnapshot(ctx context.Context, tenant string) (usage process.Usage, err error) {
	if err := s.Restart(ctx); err != nil {
		return usage, err
	}
	start := time.Now()
	if _, err := s.Nodes[0].SnapshotTenant(ctx, tenant); err != nil {
		return usage, err
	}
	usage.Duration = time.Since(start)
	usage.PeakMemoryBytes, err = process.ReadPeakMemory(s.Cluster.Nodes[0].PID())
	return usage, err
}

// MeasureRetainedBytes compacts tenant to the top level, and returns the size of
// its segments and of the snapshots taken after its first commit.
func (s *Service) MeasureRetainedBytes(ctx context.Context, tenant string) (byteCount int64, err error) {
	owner := s.FindOwner(tenant)
	if _, err := owner.CompactTenant(ctx, tenant); err != nil {
		return 0, fmt.Errorf("compact %s: %w", tenant, err)
	}
	generations, err := owner.ListGenerations(ctx, tenant)
	for _, generation := range generations {
		if generation.BaseTxid > 0 {
			byteCount += generation.SnapshotBytes
		}
		for _, segment := range generation.Segments {
			byteCount += segment.SizeBytes
		}
	}
	return byteCount, err
}
