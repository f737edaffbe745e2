package litestream

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"go.yaml.in/yaml/v3"

	"bilberry.dev/bilberry/internal/tools/bench/load"
	"bilberry.dev/bilberry/internal/tools/bench/process"
)

const (
	initialUploadTimeout = 30 * time.Minute
	// levelZeroTimeout bounds the wait for a level-0 copy after the snapshots. Later versions upload only the snapshot.
	levelZeroTimeout = 10 * time.Second
)

func (s *Server) getConfigPath() string { return filepath.Join(s.cluster.Directory, "litestream.yml") }
func (s *Server) getLogPath() string    { return filepath.Join(s.cluster.Directory, "litestream.log") }

func (s *Server) writeConfig() error {
	var entries []map[string]any
	for tenant, current := range s.databases {
		replica := map[string]any{
			"type": "s3", "bucket": s.bucket, "path": "litestream/" + tenant,
			"endpoint": s.proxy.endpoint, "region": "us-east-1", "force-path-style": true,
		}
		entry := map[string]any{"path": current.path, "replica": replica}
		if interval := s.options.SyncInterval; interval > 0 {
			// The first setting is the interval of capture and the second that of upload.
			entry["monitor-interval"], replica["sync-interval"] = interval.String(), interval.String()
		}
		entries = append(entries, entry)
	}
	content, err := yaml.Marshal(map[string]any{"dbs": entries})
	if err != nil {
		return err
	}
	return os.WriteFile(s.getConfigPath(), content, 0o600)
}

func (s *Server) newCommand(ctx context.Context, subcommand string, arguments ...string) *exec.Cmd {
	arguments = append([]string{s.options.Binary, subcommand, "-config", s.getConfigPath()}, arguments...)
	return process.NewCommand(ctx, s.cluster.Info.Store.Credentials, process.RestrictToCores(s.options.CoreCount, arguments...)...)
}

// StartBackup starts Litestream and waits until it has uploaded the initial copies
// of every database, so that they do not count as the cost of the load.
func (s *Server) StartBackup(ctx context.Context) error {
	if err := s.Restart(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, initialUploadTimeout)
	defer cancel()
	if err := s.waitForUploads(ctx, func(state backupState) bool { return state.hasLevel[snapshotLevel] }); err != nil {
		return err
	}
	deadline := time.Now().Add(levelZeroTimeout)
	return s.waitForUploads(ctx, func(state backupState) bool {
		return state.hasInitialCopies() || !state.hasLevel[0] && time.Now().After(deadline)
	})
}

// waitForUploads returns once isComplete holds for every database.
func (s *Server) waitForUploads(ctx context.Context, isComplete func(backupState) bool) error {
	for tenant, current := range s.databases {
		for !isComplete(current.positions.getState()) {
			select {
			case <-time.After(load.PollInterval):
			case <-s.daemonExited:
				return s.appendLogTail(errors.New("litestream exited"))
			case <-ctx.Done():
				return s.appendLogTail(fmt.Errorf("wait for the initial upload of %s: %w", tenant, ctx.Err()))
			}
		}
	}
	return nil
}

func (s *Server) appendLogTail(cause error) error {
	return process.AppendLogTail(cause, s.getLogPath())
}

// Restart starts the Litestream process, which runs until Kill or Close.
func (s *Server) Restart(ctx context.Context) error {
	if err := errors.Join(s.Kill(), s.writeConfig()); err != nil {
		return err
	}
	logFile, err := os.OpenFile(s.getLogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	daemon, exited := s.newCommand(context.WithoutCancel(ctx), "replicate"), make(chan struct{})
	daemon.Stdout, daemon.Stderr = logFile, logFile
	if err := daemon.Start(); err != nil {
		return err
	}
	s.daemon, s.daemonExited = daemon, exited
	go func() {
		defer close(exited)
		_ = daemon.Wait() // The log has the cause.
	}()
	return nil
}

// Kill ends the Litestream process with SIGKILL. The databases still accept writes.
func (s *Server) Kill() error {
	if s.daemon == nil {
		return nil
	}
	if err := s.daemon.Process.Kill(); err != nil {
		return s.appendLogTail(fmt.Errorf("kill litestream: %w", err))
	}
	<-s.daemonExited
	s.daemon = nil
	return nil
}

// ReadCPUSeconds returns the CPU time of the running Litestream process.
func (s *Server) ReadCPUSeconds(context.Context) (float64, error) {
	return process.ReadCPUSeconds(s.daemon.Process.Pid)
}

// RestoreLatest writes the latest state in the store to path.
func (s *Server) RestoreLatest(ctx context.Context, tenant, path string) (process.Usage, error) {
	return process.MeasureCommand(s.newCommand(ctx, "restore", "-o", path, s.getDatabase(tenant).path))
}

// MeasureSnapshot returns the faster of the two ways in which Litestream uploads a full copy:
// the first sync and a forced snapshot. The databases must have no backup yet.
func (s *Server) MeasureSnapshot(ctx context.Context, _ string) (process.Usage, error) {
	if err := s.writeConfig(); err != nil {
		return process.Usage{}, err
	}
	firstSync, err := process.MeasureCommand(s.newCommand(ctx, "replicate", "-once"))
	if err != nil {
		return firstSync, err
	}
	forced, err := process.MeasureCommand(s.newCommand(ctx, "replicate", "-once", "-force-snapshot"))
	if firstSync.Duration < forced.Duration {
		return firstSync, err
	}
	return forced, err
}
