package usage

import (
	"context"
	"errors"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/control/audit"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/store/layout"
)

const (
	flushMethod peer.Method[struct{}, struct{}] = "flush-usage"
	// checkpointUploadPause saves nine in ten PUTs. Meanwhile two disks have each checkpoint. It is less than maxRecordDelay.
	checkpointUploadPause = 5 * time.Minute
	flushTimeout          = 5 * time.Second
)

// Service is the Meter of a node, with its two logs.
type Service struct {
	*Meter
	options                audit.Options
	checkpoints, summaries *audit.Log
}

// Start returns a Service whose logs have options, apart from the kind. The caller runs its Meter, and must Close it.
func Start(options audit.Options, listAccounts func() []*Account) *Service {
	startLog := func(kind *layout.Kind, uploadPause time.Duration) *audit.Log {
		options.Kind, options.UploadPause = kind, uploadPause
		return audit.Start(options)
	}
	s := &Service{options: options, checkpoints: startLog(layout.UsageCheckpoint, checkpointUploadPause), summaries: startLog(layout.UsageSummary, 0)}
	s.Meter = &Meter{Clock: options.Clock, Checkpoints: s.checkpoints, Summaries: s.summaries, ListAccounts: listAccounts}
	return s
}

// HandlePeers makes server answer the calls that the Services of other nodes make.
func (s *Service) HandlePeers(server *peer.Server) {
	s.checkpoints.HandlePeers(server)
	s.summaries.HandlePeers(server)
	flushMethod.Handle(server, func(ctx context.Context, _ struct{}) (struct{}, error) { return struct{}{}, s.Flush(ctx) })
}

// Flush returns nil once the store has this node's usage so far, and the records that it holds for others.
func (s *Service) Flush(ctx context.Context) error {
	err := s.WriteCheckpoint(ctx)
	waitForSummaries := parallel.Start(func() (struct{}, error) { return struct{}{}, s.summaries.Flush(ctx) })
	checkpointErr := s.checkpoints.Flush(ctx)
	_, summaryErr := waitForSummaries()
	return errors.Join(err, checkpointErr, summaryErr)
}

func (s *Service) flushAllNodes(ctx context.Context) []string {
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	waitForOwn := parallel.Start(func() (struct{}, error) { return struct{}{}, s.Flush(ctx) })
	unconfirmed := cluster.NotifyOtherNodes(ctx, s.options.Membership, flushMethod, struct{}{})
	if _, err := waitForOwn(); err != nil {
		unconfirmed = append(unconfirmed, s.options.Config.NodeID)
	}
	return slices.Sorted(slices.Values(unconfirmed))
}

// ReadReport is the function ReadReport. Before the first page of a recent period, every node uploads its usage so far.
func (s *Service) ReadReport(ctx context.Context, query adminapi.UsageQuery, cursor string, limit int) (adminapi.UsageReport, error) {
	store, err := s.options.Node.OpenStore(ctx)
	if err != nil {
		return adminapi.UsageReport{}, err
	} else if !s.options.Node.MayStoreRecords() {
		return adminapi.UsageReport{}, failure.Errorf(failure.Conflict, "usage is reported only once every node is upgraded")
	}
	now := s.Clock.Now().AsTime()
	_, to, err := ResolvePeriod(query, now)
	if err != nil {
		return adminapi.UsageReport{}, err
	}
	var unconfirmed []string
	if cursor == "" && now.Sub(to) < maxRecordDelay {
		unconfirmed = s.flushAllNodes(ctx)
		s.checkpoints.RecordUploads(ctx)
		s.summaries.RecordUploads(ctx)
	}
	// The flush may itself have measured sizes, which an open period includes.
	report, err := ReadReport(ctx, store, query, s.Clock.Now().AsTime().Add(time.Nanosecond), cursor, limit)
	report.UnconfirmedNodes = unconfirmed
	return report, err
}

// Close stores the last usage, after the node's last request.
func (s *Service) Close() {
	s.Meter.Close()
	waitForSummaries := parallel.Start(func() (struct{}, error) {
		s.summaries.Close()
		return struct{}{}, nil
	})
	s.checkpoints.Close()
	_, _ = waitForSummaries()
}
