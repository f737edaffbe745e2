package fleetjob

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// Selection has one field set, which chooses live tenants.
type Selection struct {
	Prefix string `json:"prefix,omitempty"`
	// Names is sorted.
	Names []string `json:"names,omitempty"`
	IsAll bool     `json:"all,omitempty"`
}

// ParseNames returns the distinct names in text, which has one on each line. It skips empty lines and # comments.
func ParseNames(text string) (names []string, _ error) {
	for index, line := range strings.Split(strings.TrimPrefix(text, byteOrderMark), "\n") {
		if line = strings.TrimSpace(line); line == "" || strings.HasPrefix(line, "#") {
			continue
		}
		if err := catalog.ValidateName(line); err != nil {
			return nil, fmt.Errorf("line %d: %w", index+1, err)
		}
		names = append(names, line)
	}
	if len(names) == 0 {
		return nil, failure.Errorf(failure.InvalidRequest, "it has no tenant name, expected one on each line")
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

// PlanJob binds the selection of request to tenant ids. It fails if a listed name has no live tenant.
func (r *Runner) PlanJob(ctx context.Context, request Request, point adminapi.Point) (job Job, err error) {
	job = Job{ID: rand.Text(), Request: request, Point: point}
	if names := request.Selection.Names; len(names) > 0 {
		job.Tenants, err = r.resolveNames(ctx, names)
	} else {
		job.Tenants, err = r.listTenants(ctx, request.Selection.Prefix)
	}
	slices.SortFunc(job.Tenants, func(a, b Tenant) int { return strings.Compare(a.Name, b.Name) })
	return job, err
}

func (r *Runner) resolveNames(ctx context.Context, names []string) (tenants []Tenant, _ error) {
	resolve := func(ctx context.Context, name string) (Tenant, error) {
		status, err := retryCall(ctx, r, func(cluster *client.Client) (adminapi.TenantStatus, error) { return cluster.GetStatus(ctx, name) })
		return Tenant{name, status.ID}, err
	}
	for tenant, err := range parallel.Map(ctx, parallel.FromSlice(names), parallel.Window[string]{Capacity: r.Concurrency}, resolve) {
		if err != nil {
			return nil, fmt.Errorf("no tenant was changed: %w", err)
		}
		tenants = append(tenants, tenant)
	}
	return tenants, nil
}

func (r *Runner) listTenants(ctx context.Context, prefix string) (tenants []Tenant, _ error) {
	entries, err := retryCall(ctx, r, func(cluster *client.Client) ([]adminapi.TenantEntry, error) {
		return cluster.FindEveryLiveTenant(ctx, prefix)
	})
	if err == nil && len(entries) == 0 {
		err = failure.Errorf(failure.TenantNotFound, "no live tenant has a name that starts with %q", prefix)
	}
	for _, entry := range entries {
		tenants = append(tenants, Tenant{entry.Name, entry.ID})
	}
	return tenants, err
}
