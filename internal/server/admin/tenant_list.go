package admin

import (
	"net/http"
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/backup/mirror"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/control/listing"
	"bilberry.dev/bilberry/internal/server/gateway"
	"bilberry.dev/bilberry/internal/store/catalog"
)

func (h *Handler) serveTenantList(c *gateway.Call) error {
	if slices.ContainsFunc([]string{"search", "node", "state", "sort"}, c.Query.Has) {
		return h.serveTenantQuery(c)
	}
	limit, err := c.GetLimitParameter()
	if err != nil {
		return err
	}
	includeDeleted, err := c.GetBoolParameter("include_deleted")
	if err != nil {
		return err
	}
	if err := h.waitForListingIfRequested(c); err != nil {
		return err
	}
	cursor, prefix := c.Query.Get("cursor"), c.Query.Get("prefix")
	if prefix != "" && catalog.ValidateName(prefix) != nil { // Every prefix of a name is a valid name.
		return c.WriteJSON(http.StatusOK, adminapi.TenantList{})
	}
	tenants, next, err := tenantLister(func(after string) ([]adminapi.TenantEntry, string, error) {
		return h.backend.ListTenants(c.GetContext(), after, limit, includeDeleted)
	}).listWithPrefix(cursor, prefix)
	tenants = slices.DeleteFunc(tenants, func(tenant adminapi.TenantEntry) bool { return tenant.DeletedAt != nil && !includeDeleted })
	return c.WriteResult(adminapi.TenantList{Tenants: tenants, NextCursor: next}, err)
}

// waitForListingIfRequested makes the pages of a call with fresh=true include every tenant that was created before the first.
func (h *Handler) waitForListingIfRequested(c *gateway.Call) error {
	if isFresh, err := c.GetBoolParameter("fresh"); err != nil || !isFresh || c.Query.Get("cursor") != "" {
		return err
	}
	store, err := h.backend.OpenStore(c.GetContext())
	if err == nil {
		_, err = mirror.WaitForFreshListing(c.GetContext(), store)
	}
	return err
}

func (h *Handler) serveTenantQuery(c *gateway.Call) error {
	if includeDeleted, err := c.GetBoolParameter("include_deleted"); err != nil {
		return err
	} else if includeDeleted {
		return c.NewParameterError("include_deleted", "false beside search, node, state or sort, which find live tenants")
	}
	limit, err := c.GetLimitParameterUpTo(listing.MaxLimit)
	if err != nil {
		return err
	}
	return c.WriteResult(h.backend.FindTenants(c.GetContext(), adminapi.TenantQuery{
		Search: c.Query.Get("search"), Prefix: c.Query.Get("prefix"),
		Node: c.Query.Get("node"), State: c.Query.Get("state"), Sort: c.Query.Get("sort"),
	}, c.Query.Get("cursor"), limit))
}

// tenantLister returns the page of tenants that follows the name after, and the cursor of the next page.
type tenantLister func(after string) ([]adminapi.TenantEntry, string, error)

// listWithPrefix is list for the names that start with prefix.
func (list tenantLister) listWithPrefix(cursor, prefix string) ([]adminapi.TenantEntry, string, error) {
	tenants, next, err := list(advanceCursor(cursor, prefix))
	// In byte order "shop/" is between the cursor "shop.~" and the prefix "shop0", and must not take up the page.
	if stem, hasZero := strings.CutSuffix(prefix, "0"); hasZero && stem != "" && err == nil &&
		(next == stem || len(tenants) > 0 && tenants[0].Name == stem) {
		tenants, next, err = list(stem)
	}
	if !strings.HasPrefix(next, prefix) {
		next = ""
	}
	return slices.DeleteFunc(tenants, func(tenant adminapi.TenantEntry) bool { return !strings.HasPrefix(tenant.Name, prefix) }), next, err
}

// advanceCursor moves cursor past every name that is listed before the names with prefix.
func advanceCursor(cursor, prefix string) string {
	if cursor+"/" > prefix {
		return cursor
	}
	preceding := []byte(prefix + "~") // "~" follows every character of a name.
	preceding[len(prefix)-1]--
	return strings.ReplaceAll(string(preceding), "/", ".") // SeaweedFS sorts a slash before every other character.
}
