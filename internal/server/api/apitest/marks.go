package apitest

import (
	"context"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
)

//revive:disable:exported Fakes are described by their interfaces, and helpers by their names.

// A Tenant records no marks. test/lifecycle covers those on whole nodes.

func (t *Tenant) CreateMark(_ context.Context, name string, point chain.Point, _ time.Duration, _, _ bool) (adminapi.Mark, error) {
	return adminapi.Mark{Name: name, Receipt: adminapi.NewReceipt(ResolveFakePoint(point))}, nil
}

func (t *Tenant) ListMarks(context.Context) (adminapi.MarkList, error) {
	return adminapi.MarkList{Marks: []adminapi.Mark{}}, nil
}

func (t *Tenant) DeleteMark(_ context.Context, name string, _, _ bool) (adminapi.Mark, error) {
	return adminapi.Mark{Name: name}, nil
}
