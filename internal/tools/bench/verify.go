package bench

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"

	"bilberry.dev/bilberry/internal/tools/bench/load"
	"bilberry.dev/bilberry/internal/tools/bench/measure"
	"bilberry.dev/bilberry/internal/tools/bench/process"
	"bilberry.dev/bilberry/internal/tools/workload"
)

const (
	// latestTxid selects the latest state in the store.
	latestTxid = math.MaxUint64
	// sampleCount is the number of exports under load, of exports afterwards and of random txids.
	sampleCount = 6
	// maxExportBytesUnderLoad keeps the exports from changing the measured load.
	maxExportBytesUnderLoad = 100e6
	exportRetryTimeout      = 30 * time.Second
	restoreConcurrency      = 8
)

type fileHash = [sha256.Size]byte

type byteRange struct{ offset, length int64 }

var wholeFile = byteRange{length: math.MaxInt64}

// restoreCheck is a point to restore and the comparison of the restored file with an independent record.
type restoreCheck struct {
	tenant      string
	txid        uint64
	compareFile func(path string) error
}

func newHashCheck(tenant string, txid uint64, compared byteRange, expected fileHash) restoreCheck {
	return restoreCheck{tenant, txid, func(path string) error {
		actual, err := hashFile(path, compared)
		if err == nil && actual != expected {
			err = fmt.Errorf("tenant %s at txid %d has SHA-256 %x, expected %x", tenant, txid, actual, expected)
		}
		return err
	}}
}

func newEventCheck(history measure.History, txid uint64) restoreCheck {
	return restoreCheck{history.Tenant, txid, func(path string) error {
		counts, err := workload.CountEvents(path, history.FirstSequence)
		if err != nil {
			return err
		}
		return history.CheckEvents(counts, txid)
	}}
}

func hashFile(path string, section byteRange) (fileHash, error) {
	file, err := os.Open(path)
	if err != nil {
		return fileHash{}, err
	}
	defer file.Close()
	hasher := sha256.New()
	_, err = io.Copy(hasher, io.NewSectionReader(file, section.offset, section.length))
	return fileHash(hasher.Sum(nil)), err
}

// runCheck restores from the store alone, compares the file and removes it.
func (t *trial) runCheck(ctx context.Context, check restoreCheck) (usage process.Usage, err error) {
	directory, err := os.MkdirTemp(t.OutputDirectory, "")
	if err != nil {
		return usage, err
	}
	defer os.RemoveAll(directory)
	path := filepath.Join(directory, "restored.db")
	err = t.timeTransfer("restore", path, func() (err error) {
		if check.txid == latestTxid {
			usage, err = t.system.RestoreLatest(ctx, check.tenant, path)
		} else {
			usage, err = t.service.RestoreTxid(ctx, check.tenant, check.txid, path)
		}
		return err
	})
	if err == nil {
		err = check.compareFile(path)
	}
	if err != nil {
		return usage, fmt.Errorf("exactness check of %s: %w", check.tenant, err)
	}
	return usage, nil
}

// verifier is the exactness gate of one period of load.
type verifier struct {
	*trial
	checks       []restoreCheck
	restoreCount atomic.Int64
}

// recordExport hashes the live database, which the engine serves without reading the backup.
func (v *verifier) recordExport(ctx context.Context, tenant string) error {
	check, err := backoff.Retry(ctx, func() (restoreCheck, error) {
		hasher := sha256.New()
		receipt, err := v.service.ChooseNode().ExportTenant(ctx, tenant, hasher)
		return newHashCheck(tenant, uint64(receipt.Txid), wholeFile, fileHash(hasher.Sum(nil))), err
	}, backoff.WithMaxElapsedTime(exportRetryTimeout))
	if err != nil {
		return fmt.Errorf("export %s: %w", tenant, err)
	}
	v.checks = append(v.checks, check)
	return nil
}

func (v *verifier) recordExportsUnderLoad(ctx context.Context, run *load.Run) error {
	candidates := slices.DeleteFunc(slices.Clone(run.ListTenants()), func(tenant *load.Tenant) bool {
		return tenant.SizeBytes > maxExportBytesUnderLoad || tenant.Rate == 0
	})
	if v.service == nil || len(candidates) == 0 {
		return nil
	}
	ctx, cancel := context.WithDeadline(ctx, run.Start.Add(v.Duration))
	defer cancel()
	for index := 0; index < sampleCount && run.SleepUntil(ctx, v.Duration/sampleCount*time.Duration(index)); index++ {
		if err := v.recordExport(ctx, candidates[rand.IntN(len(candidates))].Name); err != nil {
			slog.Warn("skipping a sample", "error", err) // A fault may be in progress.
		}
	}
	return nil
}

func (v *verifier) verifyBackup(ctx context.Context, histories []measure.History) error {
	for index, history := range selectHistories(histories, v.VerifyCount) {
		v.checks = append(v.checks, newEventCheck(history, latestTxid))
		if v.service == nil || index >= sampleCount {
			continue
		}
		if txid, exists := chooseCommit(history); exists {
			v.checks = append(v.checks, newEventCheck(history, txid))
		}
		if err := v.recordExport(ctx, history.Tenant); err != nil {
			return err
		}
	}
	slog.Info("verifying restores", "count", len(v.checks))
	// The disk may hold only one restored copy of a large tenant.
	locks := map[string]*sync.Mutex{}
	for _, check := range v.checks {
		locks[check.tenant] = new(sync.Mutex)
	}
	return runConcurrently(ctx, v.checks, v.scaleConcurrency(restoreConcurrency), func(ctx context.Context, check restoreCheck) error {
		locks[check.tenant].Lock()
		defer locks[check.tenant].Unlock()
		_, err := v.runCheck(ctx, check)
		if err == nil {
			v.restoreCount.Add(1)
		}
		return err
	})
}

// selectHistories returns up to count tenants: those that changed owner, then busy ones, then random ones.
func selectHistories(histories []measure.History, count int) []measure.History {
	getRank := func(history measure.History) int {
		return slices.Index([]bool{history.FindOwner(math.MaxInt64) != history.InitialOwner, history.Class == workload.ClassBusy, true}, true)
	}
	histories = slices.Clone(histories)
	rand.Shuffle(len(histories), func(i, j int) { histories[i], histories[j] = histories[j], histories[i] })
	slices.SortStableFunc(histories, func(a, b measure.History) int { return cmp.Compare(getRank(a), getRank(b)) })
	return histories[:min(count, len(histories))]
}

// chooseCommit returns the txid of a random acknowledged commit.
func chooseCommit(history measure.History) (txid uint64, exists bool) {
	count := 0
	for attempt := range history.Attempts.All() {
		if attempt.IsAcknowledged() {
			if count++; rand.IntN(count) == 0 {
				txid = attempt.Txid
			}
		}
	}
	return txid, count > 0
}
