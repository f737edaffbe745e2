package doctor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"bilberry.dev/bilberry/internal/store/objectstore"
)

const lifecycleCheckName = "store lifecycle"

// bucketStore is a store that has bucket settings, as objectstore.Client does.
type bucketStore interface {
	objectstore.Store
	ReadObjectSettings(ctx context.Context, key string) (objectstore.ObjectSettings, error)
	ReadLifecycleRules(ctx context.Context) ([]types.LifecycleRule, error)
}

// checkLifecycle checks that the bucket's rules keep current objects and bound the others. probeKey must exist.
func checkLifecycle(ctx context.Context, store bucketStore, probeKey string) Check {
	settings, err := store.ReadObjectSettings(ctx, probeKey)
	if err != nil {
		return NewCheck(lifecycleCheckName, err, "")
	}
	if settings.IsLocked {
		return NewCheck(lifecycleCheckName, errors.New("the bucket's default Object Lock retention keeps every overwritten and deleted "+
			"version, which no rule can remove, and nodes overwrite some keys every 5 s; use a bucket without default retention"), "")
	}
	rules, err := store.ReadLifecycleRules(ctx)
	switch {
	case err != nil && settings.IsVersioned:
		err = fmt.Errorf("versioning is enabled or suspended, and checking the rules needs "+
			"s3:GetLifecycleConfiguration: %w", err)
		return NewCheck(lifecycleCheckName, err, "")
	case err != nil:
		return NewCheck(lifecycleCheckName, nil, "not versioned; the rules are unreadable and were not checked")
	}
	prefix := store.BucketKey("")
	err = checkCurrentObjectsStay(rules, prefix)
	if !settings.IsVersioned {
		return NewCheck(lifecycleCheckName, err, "not versioned; no rule removes current objects")
	}
	err = errors.Join(err, checkVersionsAreBounded(rules, prefix, settings.Server))
	return NewCheck(lifecycleCheckName, err, "versioned; rules expire noncurrent versions and keep current objects")
}

func checkCurrentObjectsStay(rules []types.LifecycleRule, prefix string) (err error) {
	for _, rule := range rules {
		scope := getRuleScope(rule)
		overlaps := strings.HasPrefix(prefix, scope.prefix) || strings.HasPrefix(scope.prefix, prefix)
		// No object of a cluster has tags.
		if rule.Status != types.ExpirationStatusEnabled || !overlaps || scope.hasTags {
			continue
		}
		if expiration := rule.Expiration; expiration != nil && (aws.ToInt32(expiration.Days) > 0 || expiration.Date != nil) {
			err = errors.Join(err, fmt.Errorf("rule %q expires current objects, which destroys backups", aws.ToString(rule.ID)))
		}
		if slices.ContainsFunc(rule.Transitions, isArchival) {
			err = errors.Join(err, fmt.Errorf("rule %q archives current objects, which makes them unreadable", aws.ToString(rule.ID)))
		}
		if index := slices.IndexFunc(rule.Transitions, billsRetrievals); index >= 0 {
			err = errors.Join(err, fmt.Errorf("rule %q moves current objects to %s, which bills every verification and scrub as a retrieval",
				aws.ToString(rule.ID), rule.Transitions[index].StorageClass))
		}
	}
	return err
}

func billsRetrievals(transition types.Transition) bool {
	return slices.Contains([]types.TransitionStorageClass{
		types.TransitionStorageClassStandardIa, types.TransitionStorageClassOnezoneIa, types.TransitionStorageClassGlacierIr,
	}, transition.StorageClass)
}

func isArchival(transition types.Transition) bool {
	return transition.StorageClass == types.TransitionStorageClassGlacier ||
		transition.StorageClass == types.TransitionStorageClassDeepArchive
}

func checkVersionsAreBounded(rules []types.LifecycleRule, prefix, server string) error {
	var hasAgeLimit, hasCountLimit, removesDeleteMarkers bool
	for _, rule := range rules {
		scope := getRuleScope(rule)
		coversAll := strings.HasPrefix(prefix, scope.prefix) && !scope.hasTags && !scope.hasSizeLimit
		if rule.Status != types.ExpirationStatusEnabled || !coversAll {
			continue
		}
		if expiration := rule.NoncurrentVersionExpiration; expiration != nil {
			// With both fields a version must exceed both limits, so neither is a bound.
			dayCount, versionCount := aws.ToInt32(expiration.NoncurrentDays), aws.ToInt32(expiration.NewerNoncurrentVersions)
			hasAgeLimit = hasAgeLimit || dayCount > 0 && versionCount == 0
			hasCountLimit = hasCountLimit || dayCount == 0 && versionCount > 0
		}
		if rule.Expiration != nil && aws.ToBool(rule.Expiration.ExpiredObjectDeleteMarker) {
			removesDeleteMarkers = true
		}
	}
	var missingActions []string
	if !hasAgeLimit {
		missingActions = append(missingActions, "NoncurrentDays alone")
	}
	// MinIO rewrites the list of a key's versions on each PUT, so a day's versions already slow it down.
	if !hasCountLimit && strings.HasPrefix(server, "MinIO") {
		missingActions = append(missingActions, "NewerNoncurrentVersions alone")
	}
	if !removesDeleteMarkers {
		missingActions = append(missingActions, "ExpiredObjectDeleteMarker")
	}
	if len(missingActions) == 0 {
		return nil
	}
	return fmt.Errorf("versions accumulate, also while versioning is suspended: no enabled rule for all of prefix %q "+
		"has %s; see \"Versioned buckets\" in docs/operate/object-store.md", prefix, strings.Join(missingActions, ", or "))
}

// ruleScope is the filter of a rule, which the API can express in three forms.
type ruleScope struct {
	prefix                string
	hasTags, hasSizeLimit bool
}

func getRuleScope(rule types.LifecycleRule) ruleScope {
	switch filter := rule.Filter; {
	case filter == nil:
		return ruleScope{prefix: aws.ToString(rule.Prefix)} //nolint:staticcheck // Existing rules still have this form.
	case filter.And != nil:
		hasSizeLimit := filter.And.ObjectSizeGreaterThan != nil || filter.And.ObjectSizeLessThan != nil
		return ruleScope{aws.ToString(filter.And.Prefix), len(filter.And.Tags) > 0, hasSizeLimit}
	default:
		hasSizeLimit := filter.ObjectSizeGreaterThan != nil || filter.ObjectSizeLessThan != nil
		return ruleScope{aws.ToString(filter.Prefix), filter.Tag != nil, hasSizeLimit}
	}
}
