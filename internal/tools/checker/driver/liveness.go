package driver

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/tools/checker/history"
)

const (
	retryInterval     = 200 * time.Millisecond
	tenantConcurrency = 48
)

// ErrLiveness reports that a condition timed out. The history has the details.
var ErrLiveness = errors.New("a liveness condition timed out")

// WaitUntil repeats attempt until it succeeds. After LivenessTimeout it records a liveness failure.
func (d *Driver) WaitUntil(ctx context.Context, tenantName, condition string, attempt func() error) error {
	start := d.Recorder.ReadClock()
	for {
		err := attempt()
		switch {
		case err == nil:
			return nil
		case !contextutil.Sleep(ctx, retryInterval):
			return ctx.Err()
		case d.Recorder.ReadClock()-start > d.LivenessTimeout:
			d.Recorder.Record(&history.Event{
				Kind: history.KindLiveness, Start: start, Tenant: tenantName, Name: condition,
				Error: &history.Error{Code: "timeout", Message: err.Error()},
			})
			return ErrLiveness
		}
	}
}

func getError(event *history.Event) error {
	if event.Error == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", event.Kind, event.Error)
}

// requireRequests repeats each request until it is acknowledged or t is deleted.
func (d *Driver) requireRequests(ctx context.Context, t *tenant, requests ...tenantRequest) error {
	for _, send := range requests {
		failedNode := ""
		err := d.WaitUntil(ctx, t.name, "a request is acknowledged", func() error {
			if t.isDeleted.Load() {
				return nil
			}
			event := send(context.WithValue(ctx, failedNodeKey{}, failedNode), t)
			failedNode = event.Node
			return getError(event)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// visitConcurrently starts no visit after one has failed, but cancels none: a cancelled restore would be recorded as a failure.
func visitConcurrently[T any](elements []T, visit func(T) error) error {
	group, failedCtx := errgroup.WithContext(context.Background())
	group.SetLimit(tenantConcurrency)
	for _, element := range elements {
		group.Go(func() error {
			if err := failedCtx.Err(); err != nil {
				return err
			}
			return visit(element)
		})
	}
	return group.Wait()
}

// CreateTenants creates or imports the initial tenants. It must precede every other call.
func (d *Driver) CreateTenants(ctx context.Context, count int) error {
	d.initialCount = count
	if err := d.createExpiringTenant(ctx); err != nil {
		return err
	}
	return visitConcurrently(make([]struct{}, count), func(struct{}) error {
		return d.WaitUntil(ctx, "", "a tenant is created", func() error { return d.createTenant(ctx) })
	})
}

// RequireProgress waits until every tenant has acknowledged and published a new write.
func (d *Driver) RequireProgress(ctx context.Context) error {
	return visitConcurrently(d.listLiveTenants(), func(t *tenant) error { return d.requireRequests(ctx, t, d.sendWrite, d.syncTenant) })
}

// RequireSQL waits until most tenants acknowledge a write and a read. It is for store
// outages, during which a tenant that was changing its owner stays unavailable.
func (d *Driver) RequireSQL(ctx context.Context) error {
	tenants := d.listLiveTenants()
	clientCtx, cancel := context.WithCancel(ctx)
	var servedCount atomic.Int64
	var clients errgroup.Group
	for _, t := range tenants {
		clients.Go(func() error {
			for _, send := range []tenantRequest{d.sendWrite, d.sendRead} {
				for !send(clientCtx, t).IsAcknowledged() {
					if !contextutil.Sleep(clientCtx, retryInterval) {
						return nil
					}
				}
			}
			servedCount.Add(1)
			return nil
		})
	}
	err := d.WaitUntil(ctx, "", "most tenants serve SQL while the store is down", func() error {
		if count := int(servedCount.Load()); 2*count <= len(tenants) {
			return fmt.Errorf("%d of %d tenants acknowledged a write and a read", count, len(tenants))
		}
		return nil
	})
	cancel()
	return errors.Join(err, clients.Wait())
}

// RemoveNode declares the node id, which must be down, gone for good.
func (d *Driver) RemoveNode(ctx context.Context, id string) error {
	request := history.Event{Kind: history.KindRemoveNode, Name: id}
	return d.WaitUntil(ctx, "", "a lost node is removed", func() error {
		return getError(d.recordCall(&tenant{}, request, func(event *history.Event) error {
			return d.callJSON(ctx, event, http.MethodPost, "/v1/nodes/"+id+"/remove", jsonObject{"confirm": id})
		}))
	})
}
