// Package agent_test runs the agent, a cluster and stock SQLite programs as processes.
package agent_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/testsupport/stocksqlite"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

const (
	waitTimeout = 2 * time.Minute
	increment   = "UPDATE counter SET value = value + 1"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

type fixture struct {
	*devcluster.Cluster
	t                         *testing.T
	admin                     *client.Client
	directory, spoolDirectory string
}

func startFixture(t *testing.T, nodeCount int) *fixture {
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: nodeCount, Environment: []string{"GOMAXPROCS=4"}})
	return &fixture{
		Cluster: cluster, t: t, admin: client.New(cluster.Nodes[0].URL, cluster.Info.AdminToken, client.Options{}),
		directory: t.TempDir(), spoolDirectory: t.TempDir(),
	}
}

func (f *fixture) waitUntil(check func() error) {
	f.t.Helper()
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(10 * time.Millisecond) {
		err := check()
		if err == nil {
			return
		} else if time.Now().After(deadline) {
			require.NoError(f.t, err)
		}
	}
}

func (f *fixture) setStoreDown(isDown bool) {
	var rules []emulator.Rule
	if isDown {
		rules = append(rules, emulator.Rule{Fault: emulator.FaultUnavailable})
	}
	require.NoError(f.t, f.Emulator.SetFaults(f.t.Context(), 1, rules...))
}

// process is a bilberry command that can be started again.
type process struct {
	*fixture
	arguments        []string
	logPath, address string
	command          *exec.Cmd
}

func (f *fixture) startProcess(arguments ...string) *process {
	p := &process{fixture: f, arguments: arguments, logPath: filepath.Join(f.t.TempDir(), "log")}
	f.t.Cleanup(func() {
		if p.kill(); f.t.Failed() {
			log := p.readLog()
			f.t.Logf("log of %s:\n%s", arguments[0], log[max(len(log)-8000, 0):])
		}
	})
	p.start()
	return p
}

func (f *fixture) startAgent(flags ...string) *process {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	require.NoError(f.t, listener.Close())
	address := listener.Addr().String()
	p := f.startProcess(append([]string{"agent", "--directory", f.directory, "--spool-directory", f.spoolDirectory, "--listen", address}, flags...)...)
	p.address = address
	return p
}

// start gives the process every node, as the dev cluster's default.
func (p *process) start() {
	log, err := os.OpenFile(p.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(p.t, err)
	defer log.Close()
	p.command = exec.Command(clustertest.BuildBinary(p.t), p.arguments...)
	p.command.Env = []string{"BILBERRY_DEV_DIR=" + p.Directory, "XDG_CACHE_HOME=" + p.spoolDirectory, "GOMAXPROCS=4", "GORACE=halt_on_error=1"}
	p.command.Stdout, p.command.Stderr = log, log
	require.NoError(p.t, p.command.Start())
}

func (p *process) signal(signal syscall.Signal) {
	require.NoError(p.t, p.command.Process.Signal(signal))
}

// pause returns once every thread has stopped.
func (p *process) pause() {
	p.signal(syscall.SIGSTOP)
	_, err := syscall.Wait4(p.command.Process.Pid, nil, syscall.WUNTRACED, nil)
	require.NoError(p.t, err)
}

func (p *process) kill() {
	_ = p.command.Process.Kill()
	_ = p.command.Wait()
}

func (p *process) stop() {
	p.signal(syscall.SIGTERM)
	require.Zero(p.t, p.waitForExit())
}

func (p *process) waitForExit() int {
	timer := time.AfterFunc(waitTimeout, func() { _ = p.command.Process.Kill() })
	defer timer.Stop()
	_ = p.command.Wait()
	return p.command.ProcessState.ExitCode()
}

func (p *process) readLog() string {
	content, err := os.ReadFile(p.logPath)
	require.NoError(p.t, err)
	return string(content)
}

// waitForLog waits for a line that has every one of texts.
func (p *process) waitForLog(texts ...string) {
	p.t.Helper()
	p.waitUntil(func() error {
		for line := range strings.Lines(p.readLog()) {
			if !slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(line, text) }) {
				return nil
			}
		}
		return fmt.Errorf("the log has no line with %q", texts)
	})
}

func (p *process) readMetric(name string) (float64, error) {
	response, err := http.Get("http://" + p.address + "/metrics")
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	match := regexp.MustCompile(`(?m)^bilberry_agent_` + regexp.QuoteMeta(name) + ` (.*)$`).FindSubmatch(body)
	if match == nil {
		return 0, fmt.Errorf("no metric %s: %w", name, err)
	}
	return strconv.ParseFloat(string(match[1]), 64)
}

func (p *process) waitForMetric(name string, expected float64) {
	p.t.Helper()
	p.waitUntil(func() error {
		value, err := p.readMetric(name)
		if err == nil && value != expected {
			return fmt.Errorf("%s is %g, expected %g", name, value, expected)
		}
		return err
	})
}

// record is a state that the writer has read back. Its commit was made between start and end.
type record struct {
	hash       string
	start, end time.Time
}

// database is a file with its writer, and the writer's own record of each commit.
type database struct {
	*fixture
	name, path string
	program    stocksqlite.Program
	writer     *stocksqlite.Connection
	records    []record
}

func (f *fixture) createDatabase(name string, program stocksqlite.Program, pageSize int) *database {
	d := &database{fixture: f, name: name, path: filepath.Join(f.directory, name+".db"), program: program}
	d.open(stocksqlite.ListSetup(pageSize)...)
	return d
}

// open starts a writer, and records the state that it finds if that is new.
func (d *database) open(statements ...string) {
	d.t.Helper()
	start := time.Now()
	d.writer = stocksqlite.Open(d.t, d.program, d.path, append([]string{"PRAGMA busy_timeout=60000"}, statements...)...)
	if hash := d.writer.HashDatabase(); len(d.records) == 0 {
		d.records = []record{{hash, start, time.Now()}}
	} else if last := d.records[len(d.records)-1]; hash != last.hash {
		d.records = append(d.records, record{hash, last.end, time.Now()})
	}
}

func (d *database) commit(statements ...string) {
	d.t.Helper()
	start := time.Now()
	d.writer.Run(statements...)
	end := time.Now()
	d.records = append(d.records, record{d.writer.HashDatabase(), start, end})
}

func (d *database) getStatus() (adminapi.TenantStatus, error) {
	ctx, cancel := context.WithTimeout(d.t.Context(), 10*time.Second)
	defer cancel()
	status, err := d.admin.GetStatus(ctx, d.name)
	if err == nil && status.ID == (chain.TenantID{}) {
		err = fmt.Errorf("%s is being copied", d.name)
	}
	return status, err
}

func (d *database) restoreHash(txid chain.Txid) (string, error) {
	var image bytes.Buffer
	_, err := d.admin.DownloadPoint(d.t.Context(), d.name, chain.AtTxid(txid), &image)
	return stocksqlite.HashImage(image.Bytes()), err
}

// waitForBackup returns once the published position has the writer's last record.
func (d *database) waitForBackup() (status adminapi.TenantStatus) {
	d.t.Helper()
	d.waitUntil(func() (err error) {
		if status, err = d.getStatus(); err != nil {
			return err
		}
		hash, err := d.restoreHash(status.BackupTxid)
		if err == nil && hash != d.records[len(d.records)-1].hash {
			return fmt.Errorf("txid %d of %s is record %d of %d", status.BackupTxid, d.name, d.findRecord(hash, 0), len(d.records))
		}
		return err
	})
	return status
}

func (d *database) findRecord(hash string, firstIndex int) int {
	if index := slices.IndexFunc(d.records[firstIndex:], func(candidate record) bool { return candidate.hash == hash }); index >= 0 {
		return firstIndex + index
	}
	return -1
}

// checkHistory restores every txid. Each must be the writer's next record, or end a range that is listed as uncaptured.
// It returns the status, and the number of records that have no txid.
func (d *database) checkHistory() (status adminapi.TenantStatus, skippedCount int) {
	d.t.Helper()
	status = d.waitForBackup()
	var indexes []int
	for txid := range status.BackupTxid + 1 {
		var hash string
		d.waitUntil(func() (err error) { hash, err = d.restoreHash(txid); return err })
		firstIndex := 0
		if txid > 0 {
			firstIndex = indexes[txid-1] + 1
		}
		index := d.findRecord(hash, firstIndex)
		require.GreaterOrEqual(d.t, index, 0, "txid %d is no later state of the writer", txid)
		if indexes = append(indexes, index); txid > 0 && index > firstIndex {
			skippedCount += index - firstIndex
			isListed := slices.ContainsFunc(status.Uncaptured, func(listed adminapi.Range) bool { return listed.ToTxid == txid })
			require.True(d.t, isListed, "txid %d skips %d commits, but the uncaptured ranges are %v", txid, index-firstIndex, status.Uncaptured)
		}
	}
	d.checkTimes(indexes)
	return status, skippedCount
}

// checkTimes requires that a time is refused for good, or has no later commit and every commit from a second earlier.
func (d *database) checkTimes(indexes []int) {
	d.t.Helper()
	refusals := []failure.Code{failure.NotCaptured, failure.TimestampUncertain, failure.PointExpired}
	for _, probed := range d.records[indexes[0]:] {
		for _, instant := range []time.Time{probed.start, probed.end.Add(1100 * time.Millisecond)} {
			var receipt adminapi.Receipt
			var err error
			d.waitUntil(func() error {
				receipt, err = d.admin.ResolvePoint(d.t.Context(), d.name, chain.AtTime(chain.TimeOf(instant)))
				if slices.Contains(refusals, failure.CodeOf(err)) || instant.After(time.Now().Add(time.Minute)) {
					return nil
				}
				return err
			})
			if err != nil {
				continue
			}
			index := indexes[receipt.Txid]
			assert.False(d.t, d.records[index].start.After(instant), "%s gives txid %d, which began at %s", instant, receipt.Txid, d.records[index].start)
			if index+1 < len(d.records) {
				next := d.records[index+1]
				assert.Less(d.t, instant.Sub(next.end), time.Second, "%s gives txid %d, whose successor ended at %s", instant, receipt.Txid, next.end)
			}
		}
	}
}

// requireEveryCommit is checkHistory without an uncaptured range.
func (d *database) requireEveryCommit() adminapi.TenantStatus {
	d.t.Helper()
	status, skippedCount := d.checkHistory()
	require.Empty(d.t, status.Uncaptured)
	require.Zero(d.t, skippedCount)
	return status
}

func (d *database) getWALBytes() int64 {
	info, err := os.Stat(d.path + "-wal")
	require.NoError(d.t, err)
	return info.Size()
}

// waitForLock returns once the agent has locked the wal-index, which only it does with an OFD lock.
func (d *database) waitForLock() {
	d.t.Helper()
	d.waitUntil(func() error {
		info, err := os.Stat(d.path + "-shm")
		require.NoError(d.t, err)
		locks, err := os.ReadFile("/proc/locks")
		require.NoError(d.t, err)
		if !regexp.MustCompile(fmt.Sprintf(`OFDLCK.*:%d 12[3-7] `, info.Sys().(*syscall.Stat_t).Ino)).Match(locks) {
			return fmt.Errorf("%s has no OFD lock", info.Name())
		}
		return nil
	})
}
