package clusterrecord

import (
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/store/objectstore"
)

// IsSameURL reports whether two valid store URLs have the same endpoints, bucket and prefix. The region selects no store.
func IsSameURL(first, second string) bool {
	firstLocation, firstErr := objectstore.ParseURL(first)
	secondLocation, secondErr := objectstore.ParseURL(second)
	if firstErr != nil || secondErr != nil {
		return first == second
	}
	return firstLocation.Bucket == secondLocation.Bucket && firstLocation.Prefix == secondLocation.Prefix &&
		slices.EqualFunc(firstLocation.Endpoints, secondLocation.Endpoints, func(first, second string) bool {
			return strings.EqualFold(strings.TrimSuffix(first, "/"), strings.TrimSuffix(second, "/"))
		})
}
