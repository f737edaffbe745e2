package purge

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/backup/mirror"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// maxNamedCount bounds the forks and the marks that an error names.
const maxNamedCount = 10

type markRequest struct {
	Tenant chain.TenantID
	// DeletedAt is that of the manifest whose forks were listed. After an undeletion there may be others.
	DeletedAt    chain.Time
	DeletesMarks bool
}

// describeTenant returns the result of a dry run.
func (s *Service) describeTenant(ctx context.Context, m *manifest.Manifest, isDryRun bool) (adminapi.PurgeResult, error) {
	result := adminapi.NewPurgeResult(m.Name, m.Tenant, isDryRun)
	result.DeletedAt, result.PurgedAt, result.Marks = m.DeletedAt.AsTime(), adminapi.NewOptionalTime(m.PurgedAt), listMarkNames(m)
	// Only a listing finds a fork whose pin is released.
	if _, err := mirror.WaitForFreshListing(ctx, s.Store); err != nil {
		return result, err
	}
	forks, err := catalog.ReadForks(ctx, s.Store, m)
	for _, fork := range forks {
		// An expired fork keeps its data until its garbage is collected, and for as long as it has forks.
		if !fork.IsTombstone() || len(fork.Garbage)+len(fork.Pins) > 0 {
			result.Forks = append(result.Forks, adminapi.PurgeFork{
				Name: fork.Name, ID: fork.Tenant, IsDeleted: fork.IsDeleted(), IsDependent: fork.NeedsSourcePin(),
			})
		}
	}
	return result, err
}

func listMarkNames(m *manifest.Manifest) []string {
	names := []string{}
	for _, pin := range m.ListMarks() {
		names = append(names, pin.Mark.Name)
	}
	return names
}

// checkHolders refuses a purge while a fork or a mark remains that request has not decided on.
func checkHolders(described adminapi.PurgeResult, request adminapi.PurgeRequest) error {
	var dependent, independent, reasons []string
	for _, fork := range described.Forks {
		if label := fmt.Sprintf("%s (id:%s)", fork.Name, fork.ID); fork.IsDependent {
			dependent = append(dependent, label)
		} else if !request.KeepsForks {
			independent = append(independent, label)
		}
	}
	addReason := func(names []string, format string) {
		if len(names) > maxNamedCount {
			names = append(slices.Clone(names[:maxNamedCount]), fmt.Sprintf("and %d more", len(names)-maxNamedCount))
		}
		if len(names) > 0 {
			reasons = append(reasons, fmt.Sprintf(format, strings.Join(names, ", ")))
		}
	}
	addReason(dependent, "forks that read its backup: %s; delete and purge them first")
	addReason(independent, "forks with a copy of its data: %s; delete and purge them first, or set keep_forks")
	if !request.DeletesMarks {
		addReason(described.Marks, "marks: %s; delete them first, or set delete_marks")
	}
	if len(reasons) == 0 {
		return nil
	}
	return failure.Errorf(failure.Conflict, "tenant %q was not purged. It has %s", described.Name, strings.Join(reasons, ". It has "))
}

// commitTombstone returns the tombstone of the purge of planned, which it writes unless that exists.
func (s *Service) commitTombstone(ctx context.Context, planned *manifest.Manifest, deletesMarks bool) (tombstone *catalog.Verified, _ error) {
	if !s.Membership.FormatGate.Allows(formatgate.RecordFormat) {
		return nil, failure.Errorf(failure.Conflict, "a tenant can be purged only once every node is upgraded")
	}
	request := markRequest{Tenant: planned.Tenant, DeletedAt: planned.DeletedAt, DeletesMarks: deletesMarks}
	isSent := false
	err := retryStep(ctx, func(ctx context.Context) (err error) {
		if tombstone, err = catalog.ReadVerified(ctx, s.Store, request.Tenant); err != nil || tombstone.Manifest.IsPurged() {
			return err
		}
		isSent = true
		if current := tombstone.Manifest; current.GetState() == manifest.Expired && len(current.Pins) == 0 {
			tombstone, err = s.markExpiredTenant(ctx, tombstone)
			return err
		}
		if _, err = cluster.CallOwner(ctx, s.Membership, tombstone.Manifest, markMethod, request); err != nil {
			return err
		}
		if tombstone, err = catalog.ReadVerified(ctx, s.Store, request.Tenant); err == nil && !tombstone.Manifest.IsPurged() {
			err = errors.New("the store lacks the tombstone that the owner has written")
		}
		return err
	})
	if isSent && failure.CodeOf(err) == failure.Unavailable {
		err = failure.Errorf(failure.OutcomeUnknown, "the purge of tenant %q may have begun; repeat it: %s", planned.Name, err.Error())
	}
	return tombstone, err
}

// markExpiredTenant needs no owner: current already references nothing that could be restored.
func (s *Service) markExpiredTenant(ctx context.Context, current *catalog.Verified) (*catalog.Verified, error) {
	if err := current.Manifest.CheckNoUnknownFields(); err != nil {
		return nil, failure.Errorf(failure.Conflict, "%s", err.Error())
	}
	next := current.Manifest.Clone()
	next.MarkPurged(next.Compacted, s.Streams.Clock.Now())
	return catalog.SwapManifest(ctx, s.Store, current, next)
}

func (s *Service) markOwnTenant(ctx context.Context, request markRequest) (struct{}, error) {
	return struct{}{}, s.Tenants.MarkPurged(ctx, request.Tenant, func(current *manifest.Manifest) error {
		if current.DeletedAt != request.DeletedAt {
			return failure.Errorf(failure.Conflict, "tenant %q was undeleted and deleted again during the call", current.Name)
		}
		return checkHolders(adminapi.PurgeResult{Name: current.Name, Marks: listMarkNames(current)}, adminapi.PurgeRequest{DeletesMarks: request.DeletesMarks})
	})
}
