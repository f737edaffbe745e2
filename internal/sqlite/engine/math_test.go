package engine_test

import (
	"fmt"
	"testing"

	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

func TestMathFunctionsAreExactWhereTheResultIsRepresentable(t *testing.T) {
	_, session := openWithTable(t, engine.Limits{})
	var violation error
	if actual := fmt.Sprint(executeAll(t, session, "SELECT pow(9, 1.5), log10(1e15)").Values[0]); actual != "[27 15]" {
		violation = fmt.Errorf("the results are %s, expected [27 15]", actual)
	}
	knownbug.ExpectFailure(t, "n2056", `27\.0{10}|14\.9{10}`, violation)
}
