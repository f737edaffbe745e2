package tenant

import (
	"cmp"
	"context"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// CreateMark names point, and keeps it restorable for lifetime, or without a limit if that is zero.
func (t *Tenant) CreateMark(
	ctx context.Context, name string, point chain.Point, lifetime time.Duration, isAdmin, isDryRun bool,
) (adminapi.Mark, error) {
	if err := t.host.checkMarksSupported(); err != nil {
		return adminapi.Mark{}, err
	}
	if err := t.getBackup().Manifest().CheckMarkLimit(name); err != nil {
		return adminapi.Mark{}, err
	}
	position, err := t.ResolvePoint(ctx, point)
	if err != nil {
		return adminapi.Mark{}, err
	}
	mark := manifest.Mark{Name: name, Position: position, Lifetime: lifetime, IsOwnerRemovable: !isAdmin}
	if isDryRun {
		mark.CreatedAt = t.host.Clock.Now()
		preview := t.getBackup().Manifest().Clone()
		pin, err := preview.AddMark(mark)
		return describeMark(preview, pin), cmp.Or(err, t.confirmServing(ctx))
	}
	pin, err := t.getBackup().AddMark(ctx, mark)
	if code := failure.CodeOf(err); code == failure.Conflict || code == failure.PointExpired {
		return adminapi.Mark{}, err
	}
	return describeMark(t.getBackup().Manifest(), pin), t.confirmChange(ctx, err)
}

// checkMarksSupported refuses a mark that a node of an earlier release would ignore.
func (h *host) checkMarksSupported() error {
	if h.isUpgraded() {
		return nil
	}
	return failure.Errorf(failure.Conflict, "marks can be used only once every node is upgraded")
}

// ListMarks returns the tenant's marks.
func (t *Tenant) ListMarks(ctx context.Context) (adminapi.MarkList, error) {
	if err := t.confirmServing(ctx); err != nil {
		return adminapi.MarkList{}, err
	}
	return DescribeMarks(t.getBackup().Manifest()), nil
}

// DeleteMark removes the mark name, unless isDryRun is set, and returns it.
func (t *Tenant) DeleteMark(ctx context.Context, name string, isAdmin, isDryRun bool) (adminapi.Mark, error) {
	if err := t.confirmServing(ctx); err != nil {
		return adminapi.Mark{}, err
	}
	current := t.getBackup().Manifest()
	found, err := current.FindMark(name)
	if err != nil {
		return adminapi.Mark{}, err
	}
	if !isAdmin && !found.Mark.IsOwnerRemovable {
		return adminapi.Mark{}, failure.Errorf(failure.Forbidden, "an administrator made the mark %q, so an owner token cannot delete it", name)
	}
	if !isDryRun {
		err = t.confirmChange(ctx, t.getBackup().RemoveMarks(ctx, func(pin manifest.Pin) bool {
			return pin.Mark.Name == name && pin.Txid == found.Txid && (isAdmin || pin.Mark.IsOwnerRemovable)
		}))
	}
	return describeMark(current, found), err
}

// DescribeMarks returns the wire form of the marks of current.
func DescribeMarks(current *manifest.Manifest) adminapi.MarkList {
	list := adminapi.MarkList{Marks: []adminapi.Mark{}}
	for _, pin := range current.ListMarks() {
		list.Marks = append(list.Marks, describeMark(current, pin))
	}
	return list
}

func describeMark(current *manifest.Manifest, pin manifest.Pin) adminapi.Mark {
	return adminapi.Mark{
		Name: pin.Mark.Name, Receipt: adminapi.NewReceipt(pin.Mark.Position), CreatedAt: pin.Mark.CreatedAt.AsTime(),
		ExpiresAt: adminapi.NewOptionalTime(pin.GetMarkExpiry()), Restorable: !current.IsPinDamaged(pin),
	}
}
