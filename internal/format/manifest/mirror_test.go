package manifest

import (
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// fieldsThatFollowData reach a mirror only with the whole manifest, after the objects that it references.
// A new field belongs here unless a recovery needs it to interpret a revocation, a deletion or a period.
var fieldsThatFollowData = []string{
	"Tenant", "Name", "PageSize", "CreatedAt", "ExpiredAt", "PurgedAt", "DormantAt", "ExpiresAt", "Origin",
	"Owner", "Writer", "IsWitnessed", "PlacedUntil", "FormerOwners", "Standby",
	"Compacted", "Archives", "Generations", "Pins", "Held", "DamagedHeldKeys", "Recovered",
	"StrictQuotesAfter", "Limits", "ForkSlots", "Horizon", "UncertainTimes", "Damaged", "Gaps", "Rewinds", "Restores", "PendingRewrites", "Lineage",
	"Lost", "SkippedData", "Unreported", "PendingDamage", "Hold", "Garbage", "Verification", "Branches", "Mirror",
}

// fillValue makes value, and each exported field below it, differ from zero.
func fillValue(value reflect.Value) {
	switch kind := value.Kind(); {
	case !value.CanSet():
	case value.CanInt():
		value.SetInt(1)
	case value.CanUint():
		value.SetUint(1)
	case kind == reflect.Bool:
		value.SetBool(true)
	case kind == reflect.String:
		value.SetString("1")
	case kind == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillValue(value.Elem())
	case kind == reflect.Map:
		key, element := reflect.New(value.Type().Key()).Elem(), reflect.New(value.Type().Elem()).Elem()
		fillValue(key)
		fillValue(element)
		value.Set(reflect.MakeMap(value.Type()))
		value.SetMapIndex(key, element)
	case kind == reflect.Struct:
		for index := range value.NumField() {
			fillValue(value.Field(index))
		}
	default:
		if kind == reflect.Slice {
			value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		}
		for index := range value.Len() {
			fillValue(value.Index(index))
		}
	}
}

func TestMirrorCopiesEachFieldAheadOfTheDataOrWithIt(t *testing.T) {
	var original, restricted Manifest
	fillValue(reflect.ValueOf(&original).Elem())
	require.Equal(t, &original, original.Clone(), "the whole manifest is mirrored as a clone")

	restricted.CopyRestrictions(&original)
	for _, field := range reflect.VisibleFields(reflect.TypeFor[Manifest]()) {
		if !field.IsExported() {
			continue
		}
		expected, actual := reflect.ValueOf(original).FieldByIndex(field.Index), reflect.ValueOf(restricted).FieldByIndex(field.Index)
		require.NotEqual(t, slices.Contains(fieldsThatFollowData, field.Name), reflect.DeepEqual(expected.Interface(), actual.Interface()),
			"%s must be either copied by CopyRestrictions or listed in fieldsThatFollowData", field.Name)
	}
}
