package main

import (
	"encoding/json"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestJSONOutputTellsAFloatFromAnInteger(t *testing.T) {
	encoded, err := json.Marshal(convertEach([]any{int64(3), 3.0, math.Copysign(0, -1), 0.5, 1e20, 1e21, math.Inf(1)}, convertSQLValueToJSON))
	require.NoError(t, err)
	require.Equal(t, `[3,3.0,-0.0,0.5,1e+20,1e+21,"+Inf"]`, string(encoded)) //nolint:testifylint // JSONEq takes 3 for 3.0.
}
