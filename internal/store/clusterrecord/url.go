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
	return isSameBucket(firstLocation, secondLocation) && firstLocation.Prefix == secondLocation.Prefix
}

// AreURLsNested reports whether two valid store URLs select one bucket, and the prefix of one contains that of the other.
func AreURLsNested(first, second string) bool {
	firstLocation, firstErr := objectstore.ParseURL(first)
	secondLocation, secondErr := objectstore.ParseURL(second)
	return firstErr == nil && secondErr == nil && isSameBucket(firstLocation, secondLocation) &&
		(strings.HasPrefix(firstLocation.Prefix, secondLocation.Prefix) || strings.HasPrefix(secondLocation.Prefix, firstLocation.Prefix))
}

func isSameBucket(first, second objectstore.Location) bool {
	return first.Bucket == second.Bucket && slices.EqualFunc(first.Endpoints, second.Endpoints, func(first, second string) bool {
		return strings.EqualFold(strings.TrimSuffix(first, "/"), strings.TrimSuffix(second, "/"))
	})
}
