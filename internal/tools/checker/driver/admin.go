package driver

import (
	"context"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"

	"bilberry.dev/bilberry/internal/tools/checker/history"
	"bilberry.dev/bilberry/internal/tools/checker/model"
)

var pageSizes = []int{512, 1024, 4096, 4096, 4096, 8192, 65536}

func (t *tenant) getPath() string { return "/v1/tenants/" + t.name }

// drawCreateRequest returns the options of an empty database, or a file to import.
func (d *Driver) drawCreateRequest(random *rand.Rand) (body any, operationID int64, err error) {
	pageSize := drawElement(random, pageSizes)
	if random.IntN(4) > 0 {
		return jsonObject{"page_size": pageSize, "auto_vacuum": random.IntN(3)}, 0, nil
	}
	path := filepath.Join(d.ScratchDirectory, d.newTenantName())
	defer os.Remove(path)
	operationID = d.newOperationID()
	if err := model.CreateFile(path, pageSize, operationID); err != nil {
		return nil, 0, err
	}
	content, err := os.ReadFile(path)
	return databaseFile(content), operationID, err
}

func (d *Driver) createTenant(ctx context.Context) error {
	body, operationID, err := d.drawCreateRequest(d.newRandom())
	if err != nil {
		return err
	}
	t := &tenant{name: d.newTenantName()}
	event := d.callForStatus(ctx, t, history.Event{Kind: history.KindCreate, OperationID: operationID}, http.MethodPut, "", body)
	if event.IsAcknowledged() {
		d.addTenant(t.name, 0)
	}
	return getError(event)
}

// callForStatus sends a request whose response is a status, with a receipt if it has a point.
func (d *Driver) callForStatus(ctx context.Context, t *tenant, event history.Event, method, suffix string, body any) *history.Event {
	return d.recordCall(t, event, func(event *history.Event) error {
		details := struct {
			Receipt  *history.Receipt `json:"receipt"`
			UndoTxid *int64           `json:"undo_txid"`
		}{&event.Reply.Receipt, &event.Reply.UndoTxid}
		return d.callJSON(ctx, event, method, t.getPath()+suffix, body, &event.Reply.Status, &details)
	})
}

// callForReply sends a request whose response has the field names of history.Reply.
func (d *Driver) callForReply(ctx context.Context, t *tenant, event history.Event, method, suffix string) *history.Event {
	return d.recordCall(t, event, func(event *history.Event) error {
		return d.callJSON(ctx, event, method, t.getPath()+suffix, nil, &event.Reply)
	})
}

func (d *Driver) getStatus(ctx context.Context, t *tenant) *history.Event {
	return d.callForStatus(ctx, t, history.Event{Kind: history.KindStatus}, http.MethodGet, "", nil)
}

func (d *Driver) syncTenant(ctx context.Context, t *tenant) *history.Event {
	return d.callForStatus(ctx, t, history.Event{Kind: history.KindSync}, http.MethodPost, "/sync", nil)
}

func (d *Driver) snapshotTenant(ctx context.Context, t *tenant) *history.Event {
	return d.callForStatus(ctx, t, history.Event{Kind: history.KindSnapshot}, http.MethodPost, "/snapshot", nil)
}

func (d *Driver) compactTenant(ctx context.Context, t *tenant) *history.Event {
	return d.callForStatus(ctx, t, history.Event{Kind: history.KindCompact}, http.MethodPost, "/compact", nil)
}

func (d *Driver) moveTenant(ctx context.Context, t *tenant) *history.Event {
	node := d.drawNode(ctx).ID
	return d.callForStatus(ctx, t, history.Event{Kind: history.KindMove, Name: node}, http.MethodPost, "/move", jsonObject{"node": node})
}

func (d *Driver) verifyTenant(ctx context.Context, t *tenant) *history.Event {
	return d.callForReply(ctx, t, history.Event{Kind: history.KindVerify}, http.MethodPost, "/verify")
}

func (d *Driver) listGenerations(ctx context.Context, t *tenant) *history.Event {
	return d.callForReply(ctx, t, history.Event{Kind: history.KindGenerations}, http.MethodGet, "/generations")
}

func (d *Driver) resolvePoint(ctx context.Context, t *tenant, point history.Point) *history.Event {
	return d.callForReply(ctx, t, history.Event{Kind: history.KindResolve, Point: point}, http.MethodGet, "/point?"+encodePoint(point).Encode())
}

func (d *Driver) restoreInPlace(ctx context.Context, t *tenant) *history.Event {
	point := t.drawPublishedPoint(d.newRandom())
	defer d.exportTenant(ctx, t)
	return d.callForStatus(ctx, t, history.Event{Kind: history.KindRestoreInPlace, Point: point}, http.MethodPost, "/restore", point)
}

// forkTenant forks source. Once enough tenants exist it deletes source at once,
// while the fork may still depend on its objects.
func (d *Driver) forkTenant(ctx context.Context, source *tenant) *history.Event {
	body := struct {
		Name string `json:"name"`
		// ExpiresIn outlasts the check, and keeps the fork shared.
		ExpiresIn string `json:"expires_in,omitempty"`
		history.Point
	}{d.newTenantName(), drawElement(d.newRandom(), []string{"", "48h"}), source.drawPoint(d.newRandom())}
	event := d.callForStatus(ctx, source, history.Event{Kind: history.KindFork, Name: body.Name, Point: body.Point}, http.MethodPost, "/fork", body)
	if !event.IsAcknowledged() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.failedForks = append(d.failedForks, body.Name)
		return event
	}
	fork := d.addTenant(body.Name, event.Reply.Txid)
	fork.source.Store(source)
	if d.markForDeletion(source) {
		d.callForReply(ctx, source, history.Event{Kind: history.KindDelete}, http.MethodDelete, "")
	}
	d.exportTenant(ctx, fork)
	d.restorePoint(ctx, fork, newTxidPoint(fork.baseTxid))
	return event
}

// resetFork only reads a tenant that is no fork.
func (d *Driver) resetFork(ctx context.Context, t *tenant) *history.Event {
	source := t.source.Load()
	if source == nil {
		return d.sendRead(ctx, t)
	}
	point := source.drawPublishedPoint(d.newRandom())
	// The ledger is keyed by txid, so the fork's later writes must follow every row that it gets.
	t.mutex.Lock()
	*point.Txid = min(*point.Txid, t.commitTxid)
	t.mutex.Unlock()
	defer d.exportTenant(ctx, t)
	event := history.Event{Kind: history.KindReset, SourceTxid: *point.Txid}
	return d.callForStatus(ctx, t, event, http.MethodPost, "/reset", point)
}

// markForDeletion spares the first half of the initial tenants, so that their chains grow long.
func (d *Driver) markForDeletion(t *tenant) bool {
	live := d.listLiveTenants()
	for _, permanent := range live[:(d.initialCount+1)/2] {
		if permanent == t {
			return false
		}
	}
	return len(live) > d.initialCount+2 && t.isDeleted.CompareAndSwap(false, true)
}
