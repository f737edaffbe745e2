package driver

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"bilberry.dev/bilberry/internal/tools/checker/history"
)

// expiringRetention lets the history around a mark be collected during a run.
const expiringRetention = "2s"

// listMarkPoints returns the acknowledged marks, each with the txid of its reply.
func (t *tenant) listMarkPoints() []history.Point {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.markPoints)
}

// createMark sometimes uses the name of an existing mark, which must not move.
func (d *Driver) createMark(ctx context.Context, t *tenant, point history.Point) *history.Event {
	body := struct {
		Name string `json:"name"`
		history.Point
	}{fmt.Sprint("mark-", d.newOperationID()), point}
	if existing, random := t.listMarkPoints(), d.newRandom(); len(existing) > 0 && random.IntN(4) == 0 {
		body.Name = drawElement(random, existing).Mark
	}
	return d.recordCall(t, history.Event{Kind: history.KindMark, Name: body.Name, Point: point}, func(event *history.Event) error {
		var mark history.Mark
		err := d.callJSON(ctx, event, http.MethodPost, t.getPath()+"/marks", body, &mark)
		event.Reply.Receipt = mark.Receipt
		return err
	})
}

func (d *Driver) markLatestPoint(ctx context.Context, t *tenant) *history.Event {
	return d.createMark(ctx, t, history.Point{})
}

func (d *Driver) listMarks(ctx context.Context, t *tenant) *history.Event {
	return d.callForReply(ctx, t, history.Event{Kind: history.KindMarks}, http.MethodGet, "/marks")
}

// readMark selects a point by its mark in one of four ways, and lists the marks.
func (d *Driver) readMark(ctx context.Context, t *tenant) *history.Event {
	if points, random := t.listMarkPoints(), d.newRandom(); len(points) > 0 {
		drawElement(random, []pointRequest{d.restorePoint, d.downloadPoint, d.resolvePoint, d.sendPastRead})(ctx, t, drawElement(random, points))
	}
	return d.listMarks(ctx, t)
}

// createExpiringTenant creates the tenant of which only marks keep old points. It is not among listTenants.
func (d *Driver) createExpiringTenant(ctx context.Context) error {
	err := d.WaitUntil(ctx, "", "a tenant is created", func() error {
		d.expiring = newTenant(d.newTenantName(), 0)
		return getError(d.callForStatus(ctx, d.expiring, history.Event{Kind: history.KindCreate}, http.MethodPut, "", jsonObject{}))
	})
	if err != nil {
		return err
	}
	return d.requireRequests(ctx, d.expiring, d.sendWrite, func(ctx context.Context, t *tenant) *history.Event {
		return d.callForStatus(ctx, t, history.Event{Kind: history.KindShortenRetention}, http.MethodPatch, "", jsonObject{"retention": expiringRetention})
	})
}

// writeAfterRead lets a ledger explain each txid of the expiring tenant, which the audit cannot restore.
func (d *Driver) writeAfterRead(ctx context.Context, t *tenant) *history.Event {
	if read := d.sendRead(ctx, t); !read.IsAcknowledged() {
		return read
	}
	return d.sendWrite(ctx, t)
}

// auditExpiringTenant restores its marks once the first has outlasted the history.
func (d *Driver) auditExpiringTenant(ctx context.Context) error {
	t := d.expiring
	points := t.listMarkPoints()
	if err := d.requireRequests(ctx, t, d.writeAfterRead, d.verifyTenant, d.snapshotTenant, d.listMarks); err != nil || len(points) == 0 {
		return err
	}
	err := d.WaitUntil(ctx, t.name, "the history before a mark expires", func() error {
		event := d.getStatus(ctx, t)
		// A mark of a lost txid may delay the expiry.
		status := event.Reply.Status
		isLost := func(mark history.Point) bool { return status.Lost.Contains(*mark.Txid) }
		if event.IsAcknowledged() && !slices.ContainsFunc(points, isLost) && !status.HasExpired(*points[0].Txid) {
			return fmt.Errorf("restorable is %v, expected no txid through %d", status.Restorable, *points[0].Txid)
		}
		return getError(event)
	})
	if err != nil {
		return err
	}
	return d.requireAnswers(ctx, t, d.restorePoint, points...)
}
