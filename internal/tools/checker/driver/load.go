package driver

import (
	"context"
	"encoding/json"
	"math"
	"net/http"
	"sync"

	"golang.org/x/time/rate"

	"bilberry.dev/bilberry/internal/tools/checker/history"
	"bilberry.dev/bilberry/internal/tools/devcluster"
)

const (
	positionPollRate = 10
	skewExponent     = 3
)

// Load holds the request rates, per second. They are upper bounds, because the number of clients is limited.
type Load struct {
	WriteRate   float64
	RestoreRate float64
}

type tenantRequest func(context.Context, *tenant) *history.Event

type pointRequest func(context.Context, *tenant, history.Point) *history.Event

// clientGroup is a set of clients that send one kind of request.
type clientGroup struct {
	send        tenantRequest
	rate        float64
	clientCount int
	drawTenant  func() *tenant
}

func (d *Driver) listClientGroups(load Load) []clientGroup {
	writerCount, restorerCount := 8+int(load.WriteRate/3), 2+int(load.RestoreRate/2)
	drawAnyTenant := func() *tenant { return drawElement(d.newRandom(), d.listTenants()) }
	drawLiveTenant := func() *tenant { return drawElement(d.newRandom(), d.listLiveTenants()) }
	// The first tenant's generations grow long enough for the higher compaction levels.
	drawOtherThanFirst := func() *tenant { return d.drawSkewedFrom(d.listLiveTenants()[1:]) }
	getExpiringTenant := func() *tenant { return d.expiring }
	return []clientGroup{
		{d.sendWrite, load.WriteRate, writerCount, d.drawSkewedTenant},
		{d.sendRead, load.WriteRate / 2, writerCount, d.drawSkewedTenant},
		{d.getStatus, load.WriteRate / 10, 8, d.drawSkewedTenant},
		{d.exportTenant, load.RestoreRate / 3, 8, d.drawSkewedTenant},
		{d.bindRandomPoint(d.restorePoint), load.RestoreRate * 0.3, restorerCount, d.drawSkewedTenant},
		{d.bindRandomPoint(d.restorePoint), load.RestoreRate * 0.3, restorerCount, drawAnyTenant},
		{d.bindRandomPoint(d.downloadPoint), load.RestoreRate * 0.4, restorerCount, d.drawSkewedTenant},
		{d.bindRandomPoint(d.resolvePoint), load.RestoreRate / 4, 8, d.drawSkewedTenant},
		{d.bindRandomPoint(d.sendPastRead), load.RestoreRate / 2, restorerCount, d.drawSkewedTenant},
		{d.readDiff, load.RestoreRate / 2, restorerCount, d.drawSkewedTenant},
		{d.searchCommits, load.RestoreRate / 2, restorerCount, drawAnyTenant},
		{d.sendVacuum, 0.5, 2, d.drawSkewedTenant},
		{d.appendRestore(d.snapshotTenant), 0.7, 3, drawOtherThanFirst},
		{d.appendRestore(d.compactTenant), 0.7, 3, d.drawSkewedTenant},
		{d.verifyTenant, 0.3, 2, d.drawSkewedTenant},
		{d.appendRestore(d.moveTenant), 1, 3, d.drawSkewedTenant},
		{d.restoreInPlace, 0.5, 3, drawOtherThanFirst},
		{d.forkTenant, 0.4, 3, drawLiveTenant},
		{d.resetFork, 1, 3, drawLiveTenant},
		{d.listGenerations, 1, 2, d.drawSkewedTenant},
		{d.revertCommits, 1, 3, d.drawSkewedTenant},
		{d.restoreTable, 0.5, 3, d.drawSkewedTenant},
		{d.repeatUndo, 1, 2, d.drawSkewedTenant},
		{d.bindRandomPoint(d.createMark), 0.5, 2, drawLiveTenant},
		{d.readMark, 1, 2, drawLiveTenant},
		{d.writeAfterRead, 2, 1, getExpiringTenant},
		{d.snapshotTenant, 0.3, 1, getExpiringTenant},
		{d.markLatestPoint, 0.2, 1, getExpiringTenant},
		{d.readMark, 1, 2, getExpiringTenant},
	}
}

func (d *Driver) bindRandomPoint(send pointRequest) tenantRequest {
	return func(ctx context.Context, t *tenant) *history.Event { return send(ctx, t, t.drawPoint(d.newRandom())) }
}

// appendRestore follows an acknowledged request with a restore, before background work can conceal an early reply.
func (d *Driver) appendRestore(send tenantRequest) tenantRequest {
	return func(ctx context.Context, t *tenant) *history.Event {
		event := send(ctx, t)
		if event.IsAcknowledged() {
			d.restorePoint(ctx, t, history.Point{})
		}
		return event
	}
}

func (d *Driver) drawSkewedTenant() *tenant { return d.drawSkewedFrom(d.listLiveTenants()) }

// drawSkewedFrom gives the first eighth of tenants half of the requests.
func (d *Driver) drawSkewedFrom(tenants []*tenant) *tenant {
	return tenants[int(math.Pow(d.newRandom().Float64(), skewExponent)*float64(len(tenants)))]
}

// StartLoad starts the clients. stop returns once their last requests have ended.
func (d *Driver) StartLoad(ctx context.Context, load Load) (stop func()) {
	loadCtx, cancel := context.WithCancel(ctx)
	var clients sync.WaitGroup
	for _, group := range d.listClientGroups(load) {
		limiter := rate.NewLimiter(rate.Limit(group.rate), 1+int(group.rate/10))
		for range group.clientCount {
			clients.Go(func() {
				for limiter.Wait(loadCtx) == nil {
					group.send(ctx, group.drawTenant())
				}
			})
		}
	}
	for _, node := range d.Cluster.Nodes {
		clients.Go(func() {
			previous := map[string][2]int64{}
			for limiter := rate.NewLimiter(positionPollRate, 1); limiter.Wait(loadCtx) == nil; {
				previous = d.pollPositions(loadCtx, node, previous)
			}
		})
	}
	return func() {
		cancel()
		clients.Wait()
	}
}

// pollPositions returns the commit and backup txids on node, and records those that differ from previous.
func (d *Driver) pollPositions(ctx context.Context, node devcluster.NodeInfo, previous map[string][2]int64) map[string][2]int64 {
	var response struct {
		Tenants []history.Status `json:"tenants"`
	}
	start := d.Recorder.ReadClock()
	content, _, err := d.sendRequest(ctx, node, http.MethodGet, "/v1/positions", nil)
	if err != nil || json.Unmarshal(content, &response) != nil {
		return nil
	}
	current := map[string][2]int64{}
	for _, status := range response.Tenants {
		current[status.Name] = [2]int64{status.CommitTxid, status.BackupTxid}
	}
	for _, t := range d.listTenants() {
		txids, isListed := current[t.name]
		if previousTxids, wasListed := previous[t.name]; isListed && (!wasListed || txids != previousTxids) {
			event := &history.Event{Kind: history.KindPosition, Start: start, Tenant: t.name, Node: node.ID, Outcome: history.Acknowledged}
			event.Reply.Status = &history.Status{Name: t.name, CommitTxid: txids[0], BackupTxid: txids[1]}
			d.Recorder.Record(event)
			t.observeEvent(event)
		}
	}
	return current
}
