package doctor

import (
	"context"
	"encoding/json"
	"errors"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/store/objectstore"
)

// fakeBucket has the prefix production/. Its rules are JSON, or empty if they are unreadable.
type fakeBucket struct {
	objectstore.Store
	settings objectstore.ObjectSettings
	rules    string
}

func (fakeBucket) BucketKey(key string) string { return "production/" + key }

func (b fakeBucket) ReadObjectSettings(context.Context, string) (objectstore.ObjectSettings, error) {
	return b.settings, nil
}

func (b fakeBucket) ReadLifecycleRules(context.Context) (rules []types.LifecycleRule, err error) {
	if b.rules == "" {
		return nil, errors.New("access denied")
	}
	err = json.Unmarshal([]byte(b.rules), &rules)
	return rules, err
}

func TestLifecycleCheck(t *testing.T) {
	const (
		ageLimit   = `"NoncurrentVersionExpiration": {"NoncurrentDays": 1}`
		countLimit = `"NoncurrentVersionExpiration": {"NewerNoncurrentVersions": 5}`
		bothLimits = `"NoncurrentVersionExpiration": {"NoncurrentDays": 1, "NewerNoncurrentVersions": 5}`
		markers    = `"Expiration": {"ExpiredObjectDeleteMarker": true}`
		bounds     = ageLimit + "," + markers
		expiry     = `"ID": "old", "Expiration": {"Days": 90}`
	)
	formatRules := func(fields string) string { return `[{"Status": "Enabled", ` + fields + `}]` }
	unversioned := objectstore.ObjectSettings{}
	amazon := objectstore.ObjectSettings{IsVersioned: true, Server: "AmazonS3"}
	minIO := objectstore.ObjectSettings{IsVersioned: true, Server: "MinIO"}
	for _, scenario := range []struct {
		settings      objectstore.ObjectSettings
		rules         string
		expectedError string
	}{
		{unversioned, "", ""},
		{unversioned, "[]", ""},
		{unversioned, formatRules(expiry), `rule "old" expires current objects`},
		{unversioned, formatRules(expiry + `, "Filter": {"Prefix": "production/tenants/"}`), "expires current"},
		{unversioned, formatRules(expiry + `, "Filter": {"ObjectSizeGreaterThan": 9}`), "expires current"},
		{unversioned, formatRules(expiry + `, "Filter": {"Prefix": "production-logs/"}`), ""},
		{unversioned, formatRules(expiry + `, "Filter": {"Tag": {"Key": "temporary"}}`), ""},
		{unversioned, formatRules(`"Expiration": {"Date": "2030-01-01T00:00:00Z"}`), "expires current"},
		{unversioned, formatRules(`"Transitions": [{"StorageClass": "GLACIER"}]`), "archives current"},
		{unversioned, formatRules(`"Transitions": [{"StorageClass": "GLACIER_IR"}]`), "to GLACIER_IR, which bills"},
		{unversioned, formatRules(`"Transitions": [{"StorageClass": "STANDARD_IA"}]`), "to STANDARD_IA, which bills"},
		{unversioned, formatRules(`"Transitions": [{"StorageClass": "ONEZONE_IA"}]`), "to ONEZONE_IA, which bills"},
		{unversioned, formatRules(`"Transitions": [{"StorageClass": "INTELLIGENT_TIERING"}]`), ""},
		{objectstore.ObjectSettings{IsVersioned: true, IsLocked: true}, formatRules(bounds), "Object Lock"},
		{unversioned, `[{"Status": "Disabled", ` + expiry + `}]`, ""},
		{amazon, "", "s3:GetLifecycleConfiguration"},
		{amazon, "[]", "NoncurrentDays alone, or ExpiredObjectDeleteMarker"},
		{amazon, formatRules(bounds), ""},
		{amazon, formatRules(bounds + `, "Prefix": "prod"`), ""},
		{amazon, formatRules(bounds + `, "Prefix": "staging/"`), "accumulate"},
		{amazon, formatRules(bounds + `, "Filter": {"Prefix": "production/streams/"}`), "accumulate"},
		{amazon, formatRules(bounds + `, "Filter": {"And": {"ObjectSizeLessThan": 9}}`), "accumulate"},
		{amazon, formatRules(bounds + `, "Filter": {"And": {"Tags": [{"Key": "temporary"}]}}`), "accumulate"},
		{amazon, `[{"Status": "Disabled", ` + bounds + `}]`, "accumulate"},
		{amazon, formatRules(ageLimit), "has ExpiredObjectDeleteMarker;"},
		{amazon, formatRules(bothLimits + "," + markers), "has NoncurrentDays alone;"},
		{minIO, formatRules(bounds), "has NewerNoncurrentVersions alone;"},
		{minIO, formatRules(bounds + `}, {"Status": "Enabled", ` + countLimit), ""},
	} {
		check := checkLifecycle(t.Context(), fakeBucket{settings: scenario.settings, rules: scenario.rules}, "key")
		require.Equal(t, scenario.expectedError == "", check.OK, "%+v: %s", scenario, check.Detail)
		assert.Contains(t, check.Detail, scenario.expectedError, "%+v", scenario)
	}
}
