package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"bilberry.dev/bilberry/internal/tools/bench/process"
	"bilberry.dev/bilberry/internal/tools/workload"
)

const (
	diskProbeMaxBytes    = 4 << 30
	diskProbeBlockBytes  = 4 << 20
	diskProbeSyncBytes   = 64 << 20
	diskProbeConcurrency = 4
)

func (t *trial) runRestore(ctx context.Context) error {
	tenant := t.getPopulation().BuildTenant(0, workload.ClassDormant, float64(t.SizeBytes), 0, workload.Burst{})
	check, sizeBytes, err := t.createHashedTenant(ctx, tenant)
	if err != nil {
		return err
	}
	slog.Info("taking a snapshot and restoring it", "size_bytes", sizeBytes)
	t.result.Metrics.add("database_mb", float64(sizeBytes)/1e6)
	usage, err := t.system.MeasureSnapshot(ctx, tenant.Name)
	if err != nil {
		return err
	}
	t.result.Metrics.addTransfer("snapshot", usage, sizeBytes)
	if usage, err = t.runCheck(ctx, check); err != nil {
		return err
	}
	t.result.Metrics.addTransfer("restore", usage, sizeBytes)
	diskRate, err := measureDiskWriteRate(ctx, t.OutputDirectory, min(sizeBytes, diskProbeMaxBytes))
	if err != nil {
		return err
	}
	t.result.Metrics.add("disk_write_mb_per_s", diskRate/1e6)
	t.result.Metrics.add("restore_to_disk_rate_percent", 100*float64(sizeBytes)/usage.Duration.Seconds()/diskRate)
	return nil
}

// createHashedTenant creates tenant and returns the check of a restore against its source file.
func (t *trial) createHashedTenant(ctx context.Context, tenant workload.Tenant) (check restoreCheck, sizeBytes int64, err error) {
	path := filepath.Join(t.Directory, tenant.Name+".db")
	defer os.Remove(path)
	if err := workload.BuildFile(ctx, tenant, path); err != nil {
		return check, 0, err
	}
	info, err := os.Stat(path)
	if err != nil {
		return check, 0, err
	}
	compared := wholeFile
	if t.service == nil {
		// Litestream adds its own tables, which changes the first page and appends others.
		compared = byteRange{offset: int64(tenant.Workload.PageSize), length: info.Size() - int64(tenant.Workload.PageSize)}
	}
	expected, err := hashFile(path, compared)
	if err != nil {
		return check, 0, err
	}
	startTime := time.Now()
	if err = t.system.AddTenant(ctx, tenant.Name, path); t.service != nil {
		t.result.Metrics.add("import_mb_per_s", float64(info.Size())/1e6/time.Since(startTime).Seconds())
	}
	return newHashCheck(tenant.Name, latestTxid, compared, expected), info.Size(), err
}

func (m *Metrics) addTransfer(prefix string, usage process.Usage, sizeBytes int64) {
	m.add(prefix+"_s", usage.Duration.Seconds())
	m.add(prefix+"_mb_per_s", float64(sizeBytes)/1e6/usage.Duration.Seconds())
	m.add(prefix+"_peak_memory_mb", float64(usage.PeakMemoryBytes)/1e6)
}

// measureDiskWriteRate returns the bytes per second at which a new file in directory becomes durable.
// Several writers each fsync their extent, so that copying and writeback overlap.
func measureDiskWriteRate(ctx context.Context, directory string, sizeBytes int64) (float64, error) {
	file, err := os.CreateTemp(directory, "")
	if err != nil {
		return 0, err
	}
	defer os.Remove(file.Name())
	block := make([]byte, diskProbeBlockBytes)
	rand.Read(block)
	var extentOffsets []int64
	for offset := int64(0); offset < sizeBytes; offset += diskProbeSyncBytes {
		extentOffsets = append(extentOffsets, offset)
	}
	start := time.Now()
	err = runConcurrently(ctx, extentOffsets, diskProbeConcurrency, func(_ context.Context, offset int64) error {
		for end := min(sizeBytes, offset+diskProbeSyncBytes); offset < end; offset += diskProbeBlockBytes {
			if _, err := file.WriteAt(block[:min(diskProbeBlockBytes, end-offset)], offset); err != nil {
				return err
			}
		}
		return file.Sync()
	})
	return float64(sizeBytes) / time.Since(start).Seconds(), errors.Join(err, file.Close())
}
