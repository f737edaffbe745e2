// Package agent runs a benchmark's SQL on local SQLite files that a `bilberry agent` process backs up.
package agent

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/tools/bench/application"
	"bilberry.dev/bilberry/internal/tools/bench/load"
	"bilberry.dev/bilberry/internal/tools/bench/process"
	"bilberry.dev/bilberry/internal/tools/bench/service"
	"bilberry.dev/bilberry/internal/tools/workload"
)

const (
	initialCopyTimeout = 30 * time.Minute
	statusInterval     = 250 * time.Millisecond
)

// Options configures a Server.
type Options struct {
	// Binary is the path of the bilberry executable.
	Binary    string
	Directory string
	// HasNoBackup leaves the agent out. Every commit then counts as published at once.
	HasNoBackup bool
}

// Server is a set of databases, an agent process and the local cluster that it feeds.
type Server struct {
	*service.Service
	Files *application.Files

	options Options
	// daemon is nil until StartBackup. daemonExited is closed when it exits.
	daemon       *exec.Cmd
	daemonExited chan struct{}
}

// New returns a Server that closes cluster when it is closed. The agent starts with StartBackup.
func New(cluster *service.Service, options Options) *Server {
	return &Server{Service: cluster, Files: application.NewFiles(filepath.Join(options.Directory, "files")), options: options}
}

// Close stops all processes.
func (s *Server) Close() (err error) {
	if s.daemon != nil {
		if err = s.daemon.Process.Kill(); err != nil {
			err = s.appendLogTail(fmt.Errorf("kill the agent: %w", err))
		}
		<-s.daemonExited
	}
	return errors.Join(err, s.Files.Close(), s.Service.Close())
}

// AddTenant moves the database at path into the agent's directory and opens it.
func (s *Server) AddTenant(_ context.Context, tenant, path string) error {
	_, err := s.Files.AddFile(tenant, path)
	return err
}

// Commit implements load.Target. The number of a commit is its txid, if the agent misses none.
func (s *Server) Commit(ctx context.Context, tenant string, statements []workload.Statement) (uint64, error) {
	return s.Files.Commit(ctx, tenant, statements)
}

// WatchPositions implements load.Target.
func (s *Server) WatchPositions(ctx context.Context, run *load.Run) {
	if !s.options.HasNoBackup {
		s.Service.WatchPositions(ctx, run)
		return
	}
	for contextutil.Sleep(ctx, load.PollInterval) {
		for _, tenant := range run.ListTenants() {
			tenant.ObservePosition(tenant.GetAcknowledgedTxid(), "")
		}
	}
}

// StartBackup starts the agent with its default settings, and waits until every file has a tenant with a snapshot.
func (s *Server) StartBackup(ctx context.Context) error {
	if s.options.HasNoBackup {
		return nil
	}
	if err := s.startDaemon(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, initialCopyTimeout)
	defer cancel()
	for _, tenant := range s.Files.ListTenants() {
		for {
			status, err := s.Nodes[0].GetStatus(ctx, tenant)
			if err == nil && status.Protected && status.SnapshotPendingSince == nil {
				s.SetOwner(tenant, status.Owner)
				break
			}
			select {
			case <-time.After(statusInterval):
			case <-s.daemonExited:
				return s.appendLogTail(errors.New("the agent exited"))
			case <-ctx.Done():
				return s.appendLogTail(fmt.Errorf("wait for the initial copy of %s: %w", tenant, errors.Join(ctx.Err(), err)))
			}
		}
	}
	return nil
}

func (s *Server) startDaemon(ctx context.Context) error {
	token, err := s.Nodes[0].CreateAgentToken(ctx, adminapi.AgentTokenRequest{})
	if err != nil {
		return fmt.Errorf("create the agent's token: %w", err)
	}
	logFile, err := os.Create(s.getLogPath())
	if err != nil {
		return err
	}
	defer logFile.Close()
	daemon, exited := exec.Command(s.options.Binary, "agent", "--directory", s.Files.Directory, "--pattern", "*"+application.Extension,
		"--spool-directory", filepath.Join(s.options.Directory, "spool")), make(chan struct{})
	daemon.Env = []string{"BILBERRY_URL=" + s.Cluster.Nodes[0].URL, "BILBERRY_TOKEN=" + token.Token}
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

func (s *Server) getLogPath() string { return filepath.Join(s.options.Directory, "agent.log") }

func (s *Server) appendLogTail(cause error) error {
	return process.AppendLogTail(cause, s.getLogPath())
}

// ReadCPUSeconds returns the CPU time of the agent, without that of the nodes.
func (s *Server) ReadCPUSeconds(context.Context) (float64, error) {
	return process.ReadCPUSeconds(s.daemon.Process.Pid)
}

// ReadPeakMemory returns the highest resident set size of the agent, in bytes.
func (s *Server) ReadPeakMemory() (uint64, error) {
	return process.ReadPeakMemory(s.daemon.Process.Pid)
}

// CheckCapture fails unless every commit to the file of tenant has become one txid.
func (s *Server) CheckCapture(ctx context.Context, tenant string) error {
	status, err := s.FindOwner(tenant).GetStatus(ctx, tenant)
	if commitCount := s.Files.GetDatabase(tenant).GetCommitCount(); err == nil && (uint64(status.CommitTxid) != commitCount || len(status.Uncaptured) > 0) {
		return s.appendLogTail(fmt.Errorf("tenant %s has txid %d and %d uncaptured periods, expected txid %d and none",
			tenant, status.CommitTxid, len(status.Uncaptured), commitCount))
	}
	return err
}
